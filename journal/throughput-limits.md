# What limits restores, mdtest and many clients

2027-01-07. The figures are in docs/performance.md. Streaming and the tools have their own entries (streaming.md,
small-files.md).

## The roofline of one restore

A restore of a small file is three log items (request, claim, completion) on 3 replicas, one archive read and 3 chunk
writes. It needs no FUSE request. Items share entries and chunks share syncs, so CPU time is the limit. For 1 million files
of 64 bytes on an idle machine, one run:

| | meta × 3 | data × 3 | archive × 2 | mover × 2 | mount | Total |
| --- | --- | --- | --- | --- | --- | --- |
| CPU time, us | 341 | 35 | 22 | 13 | 2 | 412 |

At that cost 32 cores allow 78,000 a second, and the run reached 44,200, or 57%. The earlier 10,000 to 16,000 came from a
loaded machine. Before jemalloc, the allocator had 20% of a metadata server's samples and 45% of a mover's, whose cost was
38 to 42 us there. RocksDB had 30% of a metadata server's. The next step is fewer records for each restore: the temporary
file record repeats the action, and a claim rewrites the inode only to store an epoch.

### Designs tried

300,000 files, idle, 8 metadata threads, three alternating runs:

| | Restores a second, with queueing | Metadata CPU time, us | Kept |
| --- | --- | --- | --- |
| Before | 52,800, 54,700, 45,800 | 273, 273, 307 | |
| Reading consecutive keys with one scan (`store-cache.md`) | 65,600, 63,500, 61,500 | 236, 248, 255 | yes: 20% |
| That, and a mover claims 1,024 files ahead on each shard instead of 256 | 64,500, 61,400, 54,300 | 238, 253, 267 | no |

The second guessed that drives wait for the one shard that holds their next files. It gained nothing.

**The gain did not reach 1 million files.** There the rate fell from 44,200 to 38,600, and the metadata CPU time rose from
341 to 571 us. The same build also had smaller memory tables, fewer allocator arenas and smaller store files. These were
not bisected, and the scan was not timed by itself at that size. I suspected the local cluster's 4 metadata threads, but 8
give only 38,600 against 37,200. On a loaded machine compaction was 51% of the samples, and scans 4%. The likely cause:
each flush holds a dense run of deleted actions, which marks it for compaction, which rewrites the small store. The flush
threshold has since been raised, and this benchmark not repeated. Next: mark a flush only when scans skip many keys.

`firn rm -r` fell from 148,500 to 78,900 a second over the same changes. The cause is unknown.

A large file costs 14 ms of the data nodes' CPU time and 3 MiB of disk writes for each MiB. The disk allows 875 MiB/s,
about two default drives, so the bulk restore rows use slow drives.

## mdtest and `rm -rf`

One process waits for each call: an unlink is two FUSE requests and one majority commit, 0.8 ms on the idle machine.
Default MooseFS answers from memory in 0.3 ms. Batching cannot help a single caller; `firn rm -r` batches, and is 64 times
as fast. The lookup before each unlink is answered from the listing's leases, so only a faster commit or FUSE request
would help: three times CephFS allows 0.63 ms for both requests and the commit.

## 3,000 clients

The wrong guess was that thousands of clients would reach the rates of a few: the first steps were 30,000, 60,000 and
120,000 a second, and all three runs ended with timeouts and failed connections. At 15,000 and 30,000, the one run that
finished took 473 s of CPU time in 35 s, setup included. The 24,000 sessions each poll once a second, which is as many
requests as the load, and requests on separate connections share no packet. Admission control (overload.md) ended the
failures, and polls.md the idle polls. The rate is still 18 to 43% of the roofline in docs/performance.md, and varies by a
factor of 2 between runs. In one profile the generator took 2.2 of 6.3 busy cores and the metadata servers' loops 3.4; the
kernel's clearing of new pages had 14% of the samples. Without polling in the event loops, one run peaked at 19,000.

## Benchmark mistakes

- mdtest reused one directory for all process counts, and failed with `EEXIST` on durable MooseFS, probably from names
  that its mounts still cached. That cut the series short. Each count now has its own directory.
- CephFS with `mds_early_reply=false` on 1 GiB OSDs stopped answering in its third mdtest run. In the other two, one
  process reached 136 creates, 1,663 stats and 117 unlinks a second, and the shared directory 195, 630 and 150.
- Time limits that were too tight lost two of three runs of the coordinator and of the clients, and all idle runs of the tools.

## mdtest on the idle machine

The figures are in `docs/performance.md`. The earlier ones were from a loaded machine, so they do not show what today's
changes gained, and `own-directories.md` was not timed by itself.

Unexplained: unlink reaches 10,400 a second with 16 processes and 8,000 files, but 7,500 with 32 or 64 processes and
32,000 files, where create does not fall. No profile was taken.

`firn rm -r` fell from 148,500 to 85,400 files a second. Going back from 4 to 8 metadata threads gives 105,500, so that
default, chosen for the main job, explains about a third of the loss. The rest is not bisected.
