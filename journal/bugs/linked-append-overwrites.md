# A linked io_uring append overwrote another mount's record

**Found by** a model's independent test of the recorded limits.

**How it showed.** A thread linked an `O_DIRECT` `RWF_APPEND` request to a timeout, and rewrote the file's header with `pwrite`
meanwhile. In 29 of 30 files the append replaced another mount's synced record, without an error.

**Cause.** The kernel issues such a request when the thread leaves a system call, and `/proc/PID/syscall` still shows that call. The
mount took its flags if it was a write to the same file.

**Fix.** With `O_DIRECT`, the call counts only if `/proc/PID/stack` shows that the thread is inside it. Comparing offsets was rejected:
after an extending `write`, the file position is exactly the offset of the linked append.

A related mistake: a worker of io_uring shows the call in which it was created, so a linked `O_APPEND` write got the `ESTALE` that
restarts a `write`. Such a thread has no stack pointer, and now counts as being in `io_uring_enter`.

**Cost.** Without `CAP_SYS_ADMIN`, an `O_DIRECT` write at the end of a shared file counts as unidentified.

**Test.** `test_submitted_writes.py::test_linked_append_at_the_end_of_a_plain_write_replaces_nothing`;
`test_asynchronous_io.py::test_append_follows_the_record_of_another_mount`.
