# A read-ahead of one page stopped its thread in unrelated code

**Found by** a model's independent test of the mount.

**Symptom.** After `POSIX_FADV_WILLNEED` for one page of a released file, the thread's next fault on a resident file waited for that restore, or its write to a pipe was cut short.

**Cause.** Only its length told a read-ahead from a fill for which the thread waits. The mount traced the thread wherever it slept next.

**Fix.** A thread whose kernel stack has no FUSE function is not traced. If it needs the page, the kernel sends a synchronous fill next.

**Still open,** from reading. The stack needs `CAP_SYS_ADMIN`, and does not tell which FUSE request the thread waits for.

**Cost.** One read of `/proc/PID/stack` for each fill that stops a thread.

**Test.** `test_advice_on_released_files.py`.
