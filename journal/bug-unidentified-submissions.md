# An io_uring append landed beyond a truncated end

**Found by** models' independent tests of the recorded limits and of the clients.

**How it showed.** After another mount's `truncate`, a record with `RWF_APPEND` followed 8,192 zeros. An `O_DSYNC` append of 3 MiB was
split by another mount's, and a plain overwrite at a former size got `ESTALE`.

**Cause.** The mount knew neither the flags nor the length of a request of io_uring or AIO.

**Fix.** It reads the submission queue or the control blocks, and takes the entry of this file whose buffer begins with the request's
data. Entries can be outdated or overwritten, so with no match, or with matches that differ, the write stays unidentified.

Refusing every unidentified write beyond the end was rejected: `program >log` would fail after each log rotation.

**Open.** A caller outside the mount's PID namespace shows nothing, so its flagged append is still stored at the kernel's size.

**Cost.** Each such write at the end of a shared file reads the caller's `maps` and queue. Not measured.

**Test.** `test_submitted_writes.py`, and `test_large_synchronous_append_is_not_split` and
`test_closed_record_of_another_mount_can_be_overwritten` in `test_asynchronous_io.py`.
