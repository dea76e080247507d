# `F_GETLK` reported a lock that had just been closed

**Found by** a model's random test of locks.

**Cause.** The kernel reports the last close of an open file description after `close` has returned. `F_GETLK` waited 200 ms for such an unlock, but not if its
owner held a lock itself, because the other holder may be waiting for that one, as a writer of SQLite does.

**Fix.** SQLite's locks are those of a process, which end before `close` returns. The mount now reads the `fcntl` command from `/proc`, and sets
`kDescriptionLockFlag` in the pid of a description's lock. The shard reports that flag, and any `F_GETLK` waits for a lock that has it.

**Cost.** One read of `/proc/PID/syscall` for each byte-range lock. The owner of a lock takes 200 ms to learn of a description's lock on another mount.

**Untraceable callers.** Their locks got no flag, which was a guess for the faster answer. An unreadable call now counts as a description's. That costs a process's
lock the same 200 ms. 40 transactions of SQLite from two such mounts took 0.88 s in both runs, and 0.96 and 1.00 s before.

**Test.** `test_lock_queries.py`.
