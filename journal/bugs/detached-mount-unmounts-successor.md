# The exit of a detached mount unmounted its successor

**Found by** a model's independent test of the mount.

**Symptom.** After `umount -l` and a new mount on the same path, SIGTERM to the old process unmounted the new mount. So did the exit of a covered mount.

**Cause.** `fuse_session_unmount` unmounts by path while the connection is alive, and a process that uses a detached mount keeps that alive.

**Fix.** `RunMount` records its device number, and unmounts only if the path still has it. Holding a descriptor of the root was rejected, because `umount`
would then fail with `EBUSY`. The check and the unmount are two system calls, so a replacement exactly between them is not detected.

**Cost.** None. A covered mount stays in the mount table as a dead one, as before.

**Test.** `test_mount_exit.py`

A second test found that a plain `umount` now leaked libfuse's copy of the path, which LeakSanitizer reports. So libfuse is also called once the connection has
ended. A mount that ends while detached or covered still leaks that string at its exit.
