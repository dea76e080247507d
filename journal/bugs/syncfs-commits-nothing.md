# `syncfs` commits no buffered write

**Found by** a model's independent test of the mount. **A documented limit.**

**Cause.** `fuse_sync_fs` in `fs/fuse/inode.c` returns 0 unless `fc->sync_fs` is set. So the kernel sends `FUSE_SYNCFS` only on virtiofs, on `fuseblk`, or after the init flag `FUSE_HAS_SYNCFS` of protocol 7.47. Linux 7.3
has protocol 7.46: its init request offers root no flag above bit 42, and a minimal server got no request for `syncfs`.

| Option | Outcome |
| --- | --- |
| Set the flag where it is offered | The right fix. Not built: no kernel with it was available for a test, and its bit has already moved from 43 to 44 during its review |
| Mount as `fuseblk` | Tried with that server on a loop device: the request arrives. Not adopted. It needs root and a block device for each mount, works only from Linux 6.18, and changes the type `fuse.firn`, on which `mount -a` and the commands rely. Each `sync` on the host would wait for a paused mount |
| Mount with `sync`, so that nothing is buffered | Tried: the data survived `syncfs` and a kill. Not adopted. 200 writes of 4 KiB took 5.1 s instead of 0.04 s on a loaded machine, and each write would fail in an outage |
| Keep a page dirty, and commit before the reply to its writeback | Not built. Newer kernels set `SB_I_NO_DATA_INTEGRITY` in `fuse_sb_defaults`, so that a sync waits for no writeback of FUSE |

**Test.** `test_slow_writes.py::test_syncfs_commits_no_buffered_write` asserts the documented limit.
