# `fsync` and `close` succeeded after buffered writes were discarded

**Found by** models' independent tests of the mount, of access control and under stress.

**How it showed.** A commit was refused at a quota or on a full tier, and no call of the writer failed. The file had zeros, or
only the last bytes of an append: `dd oflag=append conv=fsync` exited with 0 and stored a third.

**Cause.** Each flush of a handle consumed its error. But the kernel ignores the result of the closes that `execve` and exit make,
and it turns the error of any request of a `write` but the first into a short count.

**Fix.** Only `fsync` clears an error (`FlushMode`, `WriteErrors`). The sync of a descriptor that is opened later returns an
error that no `fsync` has seen. An append of several requests is checked against the quota at its first one, with the length of
its system call, so it normally fails whole and keeps the earlier writes.

A cached `O_DSYNC` write gets its sync as an fsync request, which would consume the error. So the write request commits by itself
if the descriptor has unsynced writes.

**Cost.** After a loss, writes through the descriptor fail until `fsync`; closing a duplicate no longer ends that.

**Test.** `test_write_errors.py`: `test_no_other_call_consumes_the_error_of_discarded_writes` and the three after it.

**A failed first version.** A writeback returned the handle's uncleared error. The kernel sends no fsync request after a failed
writeback, so every later `msync` failed too; a model's independent test found that. A writeback now returns only failures since
its start, and `fsync` leaves those to the kernel (`test_mapping_writeback.py::test_store_can_be_repeated_after_a_failed_msync`).
