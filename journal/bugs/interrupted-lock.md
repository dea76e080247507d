# An interrupted lock request took the lock

**Found by** a model's independent test of locks during failovers.

**Symptom.** `flock` failed with `EINTR` while the leader was paused, and then held the lock until the descriptor was closed.

**Cause.** The handler abandoned its wait, and the queued change was still sent.

**Fix.** The client mirrors each owner's ranges. An interrupted change that is still queued is removed. One that was sent and
raises a lock is followed by changes that restore the previous ranges. One that only unlocks or downgrades cannot be reversed
safely, because another owner may have taken the range, so its call succeeds. A change that an overloaded shard refuses is
now repeated: the unlock of a close had no caller to do that.

**Cost.** A request that lowers one part of a range and raises another is reversed only if no other owner has taken the
lowered part meanwhile.

**Tests.** `test_lock_endings.py`.
