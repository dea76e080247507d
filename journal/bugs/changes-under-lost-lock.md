# A holder that had lost its lock could truncate

**Found by** a model's independent test of locks under partitions.

**Symptom.** A mount was cut off for over 30 s, and another took its lock, wrote and synced. The former holder went on with
`ftruncate(fd, 0)` and `write`. Only the write failed, so the file was empty. Punching a hole and `O_TRUNC` did the same.

**Cause.** Only `SetLock` and `CommitWrite` named the session that holds the file's locks.

**Fix.** `SessionPool::Mutate` puts that session into every `SetAttributes`, `SetXattr` and `Allocate` of a locked file, and the
log refuses the change in any other session. A check in the client alone would miss the request that is sent again in the next session.
Unlink and rename are not fenced: they change directories, which the lock does not cover.

**Cost.** Until the former holders have closed the file, `chmod` and `touch` of it fail with `EIO` on that mount, as writes do.

**Test.** `test_session_fencing.py::test_holder_that_has_lost_its_lock_changes_nothing`.
