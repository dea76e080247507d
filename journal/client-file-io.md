# File I/O in the client

2027-01-07.

**The write buffer is a log, not a cache.** Writes are packed into chunks in arrival order, with one extent for each
contiguous run. MPI ranks that interleave 400-byte writes then store one chunk for 1,000 writes, and never read or
rewrite each other's bytes. A block cache would need read-modify-write, which loses the neighbour's data and would have
to wait for a restore. The price is fragmentation, so a writer that has committed 64 small extents rewrites each 4 MiB
range that has that many: 2,000 extents become 1 in the unit test. Compaction holds no handle, or a release right after
close would fail.

**A read of uncommitted data commits it first.** Overlaying the buffer would be faster, but appends and released ranges
need the commit anyway, and the kernel's page cache absorbs most such reads. My first version avoided the commit for a
read between the committed size and the end of the buffered writes, and returned zeros. The simulator (seed 13) found
the hole in that: a write buffered while the read was suspended moved that end, and its range read as zeros. Now such a
read commits too.

**A commit has no deadline.** It repeats one request id until the shard answers, so its outcome is unknown only if the
session expires. A flush stops waiting after 20 s, but the commit goes on. After an expiry the commit is repeated only
if `data_version` shows that the file is unchanged. At first a positional write was always repeated, as if it were
idempotent. It is not: it overwrote what another client had written and closed in between.

**Where does a write(2) end?** FUSE splits it into requests of 1 MiB and marks none as the last. A request of full size
is incomplete unless the length in the writer's `/proc/PID/syscall` says otherwise. Its batch stays open until the last
request, a flush by the same thread, a second of silence or 256 MiB. At first any flush ended it, so a `close` in another
thread or a forked child split the write; and without the length, a series of large writes was cut at 256 MiB.

**ENOSPC belongs to the write.** netCDF ignores errors from close. The client checks capacity every 2 s while it
writes, and commits each write synchronously when little is left. The unit test showed that this was not enough: a
writer filled a 64 MiB cluster between two checks, and 8 MiB of accepted writes were lost. The estimate now subtracts
the client's own writes. Many clients that fill a cluster within 2 s can still get the error only at close.

**Layouts live only in the lease cache.** An open file refetches its layout when the lease has ended, so there is one
copy and one invalidation path. Prefetched data is keyed by `data_version`, and survives that.

First figures through the mount, one run each on a busy machine with three replicas on one disk: `dd` of 300 MiB with
fsync, 157 MB/s; a cold read on the other mount, 451 MB/s. Nothing has been tuned.
