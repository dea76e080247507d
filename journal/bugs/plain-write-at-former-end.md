# A plain write at a former end of a shared file gave `ESTALE`

**Found by** a model's independent test of the mount, and by the tests on Linux 6.1.

**How it showed.** Two mounts opened an empty file, and each wrote its first block, one after the other. The second got `ESTALE` from
`sendfile` into an `O_DIRECT` descriptor, from io_uring at offset -1, and as a hidden caller.

**Cause.** A write at the kernel's size may have `RWF_APPEND` (`../append-flag.md`), and the mount did not identify these.

**Fix.** `/proc/PID/stack` shows `sendfile` and `splice`, which have no such flag. A submission at offset -1 matches a request if the descriptor's
position is the request's offset, and the length and the first bytes agree.

**Open** for hidden callers. The kernel computes an append's offset in `generic_write_checks`, and `fuse_write_flags` passes on only the
descriptor's flags, `O_DSYNC` and `O_SYNC`. So both calls send the same request, and no result is right for both. The write stores nothing, and its repeat
succeeds. Raising the kernel's size under the inode's lock before each other mount's write returns would cover only calls that do not overlap, at
a round trip to every such mount for each write; that was not built.

**Cost.** None.

**Tests.** The last two of `test_ambiguous_writes.py`.
