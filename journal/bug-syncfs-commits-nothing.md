# `syncfs` commits no buffered write

**Found by** a model's independent test of the mount. **Open.**

**Cause.** The kernel sends `FUSE_SYNCFS` only on virtiofs, on `fuseblk`, or after the init flag `FUSE_HAS_SYNCFS` (bit 43). That flag was
accepted upstream in 2026, but the init request of Linux 7.3 (protocol 7.46) does not offer it, even to root.

| Option | Outcome |
| --- | --- |
| Set the flag where it is offered | The right fix. Not built: no kernel with it was available for a test |
| Mount as `fuseblk` | Not tried. It needs a block device for each mount, and changes the type `fuse.firn` on which scripts rely. Each `sync` on the host would wait for a paused mount |

**Test.** `test_slow_writes.py::test_syncfs_commits_buffered_writes`, an expected failure.
