# An appender's position ignored another mount's truncation

**Found by** a model's independent test of the mount.

**Symptom.** After `logrotate` with `copytruncate` on another mount, `tell` kept counting from the old size, and `RLIMIT_FSIZE` refused writes to an empty file.

**Cause.** The kernel derives the position from its own size. The mount's periodic check corrected that size only if it was too small.

**Fix.** If it is too large, the mount lowers it under the inode's lock, and restarts the write until that has happened.

**Cost.** That one write is stopped with `ptrace` and repeated.

**Test.** `test_position_after_an_append_follows_a_truncation`.
