# `F_GETLK` reports a lock that has just been closed (open)

**Found by** a model's random test of locks.

**Cause.** The kernel reports the last close of an open file description after `close` has returned. `F_GETLK` waits 200 ms for such an unlock, but not if its
owner holds a lock itself, because the other holder may be waiting for that one, as a writer of SQLite does.

No fix was tried.

**Test.** `test_lock_owner_does_not_see_a_closed_lock`, an expected failure.
