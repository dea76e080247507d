# Calls ended at an outdated size

**Found by** models' independent tests of the mount.

**How it showed.** After another mount's append, `sendfile` and `copy_file_range` through an open descriptor ended early, and a mapping gave SIGBUS. After an
`open` with `O_TRUNC` beside a write, `read` and `SEEK_END` used too small a size. Two seeks to the end could wait for each other until `ETIMEDOUT`.

**Cause.** The first three use the kernel's size without a request. A truncating `open` sets that size to 0 at some time after its reply, which can follow the
write. The mount recognized a thread that waits for an inode's lock by the name `rwsem_down_write` in `wchan`, but some kernels name the caller there.

**Fix.** The shard sends each new size to the sessions that have the file open for reading, and their mounts raise the kernel's size before they acknowledge.
The kernel's size counts as unknown until a truncating `open` has ended, and is then raised again. Only [a wait for a page](update-waits-for-later-call.md) counts as part of a reply.

The first version also waited while a write kept the last page locked. Two mounts that wrote 2,000 interleaved records then took 57 s instead of 6.

**Cost.** Each change of a file's size waits for the other mounts that have it open for reading: a round trip, and at most 50 ms for a mount that answers.
The speed was not measured.

**Tests.** `test_sendfile_sees_the_file_grow`, `test_copy_file_range.py`, `test_mapping_covers_bytes_that_another_mount_has_appended`,
`test_truncating_open.py` and `test_seek_after_truncation.py`.
