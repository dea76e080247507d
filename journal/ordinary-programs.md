# Ordinary programs against MooseFS

2027-01-08. The target: `git clone`, a Python import, `make`, `ncks`, untar, `ls -lR`, `du`, `rm -rf` and small transfers at least as
fast as on default MooseFS, and mdtest twice as fast. The machine had a load average of 35 to 200, so the work went by counts: a
build that logs each FUSE request and each RPC of the mounts ran the workloads of `bench/compare`. Idle figures are in
`docs/performance.md`.

## What each change removes

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| The kernel gets a walk's files for 50 ms | LOOKUPs of `du`, 2,000 files in 20 directories | 2,023 | 223 |
| | LOOKUPs of `ls -lR` | 4,023 | 423 |
| A walk's listings come with attributes | Lookup and listing RPCs of that `du` | 64 | 28 |
| Pages for a scan without a listing | Lookup RPCs for each file that is created, stated and unlinked | 1.76 | 0.10, with the subscriptions of `directory-subscriptions.md` |
| A writer's own commits are no contention | GetInode RPCs of `ncks -3`, 80 MiB | 7,285 | 7 |
| The kernel discards a size that it has | GETXATTRs of the same | 10,240 | under 3 |
| | GETXATTRs of `make`, 300 sources | 2,420 | 604 |
| Sessions open together | OpenSession RPCs that `find` waits for on a quiet mount | 4, for 8 ms | none, or the first |
| Four nearby reads start a prefetch, not two | Chunk reads for 512 random reads of a fragmented file of 2 MiB | 3,327 | 950 |
| A lookup renews an ending session lease | LOOKUPs of directories, 32 processes and 25,600 files | 22,500 in a run of 7.9 s, 12,000 of them in 0.2 s | 1,250 in a run of 3.1 s |

Rates a second, in three alternating runs at a load average of 37 to 57. The walks have 3,000 files, and the phases 64 processes:

| | Before | All but the first change | All | MooseFS |
| --- | --- | --- | --- | --- |
| `du` | 10,800, 17,200, 6,900 | 15,800, 16,800, 17,700 | 32,100, 37,100, 38,100 | 9,800, 7,300, 8,300 |
| `ls -lR` | 6,500, 10,300, 4,800 | 10,300, 10,300, 7,500 | 15,100, 16,100, 19,700 | 2,500, 1,700, 2,000 |
| stat | 113,000, 103,000, 73,000 | 200,000, 186,000, 204,000 | 188,000, 122,000, 163,000 | 70,000, 34,000, 45,000 |
| create | 25,200, 36,500, 16,200 | 28,800, 22,300, 31,200 | 42,800, 11,600, 30,000 | 33,400, 16,900, 27,200 |
| unlink | 27,500, 32,800, 14,800 | 30,900, 27,800, 37,200 | 44,200, 13,600, 26,800 | 37,200, 17,500, 25,500 |
| `ncks -3` of 40 MiB, seconds | 1.22, 0.74, 1.83 | 0.76, 0.51, 0.62 | 0.47, 1.11, 0.47 | 2.18, 5.57, 2.71 |

MooseFS was unusually slow in this series: in another loaded run its `du` reached 22,000 and its `ls -lR` 9,100.

## File names in the kernel, briefly

`small-files.md` concluded that `du` cannot pass one request for each file, because cached file names make two mounts that unlink
in one directory wait a second for each other (`kernel-caching.md`). That cycle needs a directory that is changing, and its length is
the dentry's timeout. A walk needs neither: it stats a file within milliseconds of listing it. So READDIRPLUS now carries the files
when three things hold.

| Condition | Without it |
| --- | --- |
| The thread has looked up the files of an earlier listing | `find` and `ls` pay for inodes that they never use |
| The directory has been unchanged for 1 s, and no other mount has revoked a name in it for 10 s | A `du` would slow the jobs that it passes |
| The thread has removed no name | Each unlink of `rm -r` would be retried to end the kernel's caching |

The timeout is 50 ms, so the cycle costs 150 ms at most. Once the kernel answers, the mount no longer sees the lookups that
identified the walk. So the verdict lasts for 16 listings, and for up to 64 once
it has been confirmed. Withholding two files of each listing as a probe would cost a sixth of the gain in directories of 12 files.

## Stats without a listing

mdtest, and any job with a list of names, never lists. Granting leases with the reply to a create would serve its small runs
only: with 100,000 files a phase outlasts a lease, and each lease would be pure cost. Instead, 12 lookup requests by one thread in one
directory fetch a page of 256 entries in the background. The count is by thread, because the main job's many threads also send
bursts to one directory, and each lease there would have to be revoked. Pages start at the first name, since numeric order is not
byte order. So a directory of over 8,192 names is given up for a minute.

## Reads at the end of a file that is being written

netCDF reads each block of 8 KiB before it writes it. The read asks for the size; applying any attributes clears the inode's `S_NOSEC`;
so the write asks for `security.capability`. An invalidation before the reply makes the kernel discard it, which is safe if the reply
has the kernel's own size, and costs one system call. The size check was also a round trip, because each commit revoked the writer's own
lease and so marked the file as contended.

## Transfer threads for small files

A cold read of 2 MiB stalled for 6 to 12 ms. Its seven small prefetches each took a transfer thread of their own, and each thread needed
a handshake. Transfers now share a thread up to 2 MiB. MiB/s, in four alternating runs at a load average of 40 to 80:

| | Before | After |
| --- | --- | --- |
| Reads of 4 KiB, file of 2 MiB | 146 (118 to 200) | 188 (105 to 286) |
| The same, 16 MiB | 281 (242 to 444) | 400 (381 to 571) |
| 4 jobs read 32 MiB | 835 (681 to 1,067) | 1,056 (800 to 1,455) |
| 4 jobs read 256 MiB | 1,432 (911 to 2,098) | 1,792 (1,463 to 2,016) |
| 4 jobs write 256 MiB | 458 (356 to 524) | 511 (462 to 648) |

All ranges overlap. MooseFS read the file of 2 MiB at 333 in one run.

## What the guarantees do not allow

A call that changes the namespace returns after a sync on a majority, which takes 470 to 500 us on this disk with a bare Raft log. Default
MooseFS syncs nothing. Whether a call was made is known only once it is made, so no prediction can move that sync out of a serial
program's path.

| Serial program, for each file | Commits | Other requests, about 40 us each | Roofline, files a second | MooseFS, idle |
| --- | --- | --- | --- | --- |
| `rm -rf` | 1 | 2 | 1,700 | 3,350 |
| untar as root: create, times with the data, chown, chmod | 4 | 10 | 420 | 345 |
| untar as another user | 2 | 7 | 780 | 370 |
| `git clone` | 2, and a chunk above 8 KiB | 8 | 760 | |

So `rm -rf` cannot reach MooseFS; `firn rm -r` batches its removals. Commits were 61% of a clone's time, chunks 7% and the
`fstat` before each close 4%.

Parallel creates and unlinks are bound by the number of processes over the commit's latency, and by the metadata servers' 180 us of CPU
time for each, on three replicas. Their profile is flat, and a create or an unlink now needs no other round trip.

## A larger inline limit

Seconds, in three alternating runs at a load average of 21 to 27:

| | `max_inline_file_size` 8 KiB | 64 KiB | MooseFS |
| --- | --- | --- | --- |
| `git clone`, 750 files | 4.57, 3.78, 2.96 | 2.70, 2.92, 2.15 | 3.55, 3.11, 3.08 |
| Import of xarray | 1.81, 1.58, 1.37 | 1.45, 1.29, 1.35 | 2.00, 2.31, 1.94 |

The gain is larger than the chunks' share predicts, and was not traced. The default stays at 8 KiB: inline bytes pass through the log
and the compactions that the main job depends on, and that cost has not been measured at 64 KiB.

## Not built

| Idea | Why not |
| --- | --- |
| `FOPEN_NOFLUSH` for readers | The close of any descriptor must release the process's record locks |
| A lease with the reply to a create, for the `fstat` that follows | At most 4% of a clone |
| Keeping closed handles registered for a second | `make` opens 72% of its files without a round trip already, and took a third of MooseFS's time |
| Fetching a file's first chunk at its open | It overlaps one request of 100 us with a read of 350 us |
| Connecting the transfer threads in advance | A mount's first large transfer waits about 5 ms for a handshake on each of them, once. The benchmark now makes an untimed transfer first, on every system, because a peer's mounts are always warm there |
