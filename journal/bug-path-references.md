# A replaced file gives `ESTALE` through `O_PATH` or a bind mount (open)

**Found by** a model's independent test with ordinary programs.

**Cause.** A shard keeps an unlinked file only for a handle. For these references the kernel sends only a lookup, and it does not report their end.

**Failed attempt.** The mount read the caller's system call at the first 32 lookups after a thread's pause. For `O_PATH`, `mount` and `open_tree` it held
the file open until `FUSE_NOTIFY_PRUNE` made the kernel forget the inode. Both kinds of reference then stayed readable. But
`test_ordinary_calls_of_a_group_member_read_only_the_groups` failed, with 1,080 further reads of `/proc` where it allows 120. The attempt also missed
`openat2`, busy threads, hidden callers and kernels before 6.18.

**Not tried.** Finding the references in `mountinfo` and `fdinfo` in the background. That would cover only those that are older than the scan's interval.

**Test.** `test_replaced_file_stays_readable`, an expected failure.
