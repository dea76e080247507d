# A replaced file gives `ESTALE` through `O_PATH` or a bind mount (open)

**Found by** a model's independent test with ordinary programs.

**Cause.** A shard keeps an unlinked file only for a handle. For these references the kernel sends only a lookup, and it does not report their end.
`do_dentry_open` gives an `O_PATH` file `empty_fops` and returns before the file system's `open`, so neither `OPEN` nor `RELEASE` is sent.

**Failed attempt.** The mount read the caller's system call at the first 32 lookups after a thread's pause. For `O_PATH`, `mount` and `open_tree` it held
the file open until `FUSE_NOTIFY_PRUNE` made the kernel forget the inode. Both kinds of reference then stayed readable. But
`test_ordinary_calls_of_a_group_member_read_only_the_groups` failed, with 1,080 further reads of `/proc` where it allows 120. The attempt also missed
`openat2`, busy threads, hidden callers and kernels before 6.18.

**Designs that were not built.** Without `/proc`, the only sign of a reference is an inode that the kernel does not forget after `FUSE_NOTIFY_PRUNE`.

| Design | Why not |
| --- | --- |
| Find the references in `mountinfo` and `fdinfo` in the background | Covers only those that are older than the scan's interval |
| Prune each file soon after its lookup, and open those that stay | Pruning drops the page cache, so each `stat` would empty it. The handle would also block a release |
| Prune at the revocation of the name, and open the file if it stays | A reference outlives its lease after 3 s, and then no revocation comes |
| The shard reports each removal to all mounts, as it does a `chown`, and frees the file only after each has pruned it or opened it | This one is complete from Linux 6.18. But each removal wakes every mount, and `OrphanCollector` relies on nobody opening an orphan. An `inotify` watch also keeps the inode, so an editor would keep a removed file's space and quota |

**Test.** `test_replaced_file_stays_readable_unless_only_o_path_refers_to_it` asserts the documented limit.
