# What limits restores, mdtest and many clients

2027-01-07. The figures are in docs/performance.md. Only streaming was optimized for these rows (streaming.md); for the
others this records the limit, and no design was tried against it.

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

A large file costs 14 ms of the data nodes' CPU time and 3 MiB of disk writes for each MiB. The disk allows 875 MiB/s,
about two default drives, so the bulk restore rows use slow drives.

## mdtest and `rm -rf`

One process waits for each call: an unlink is two FUSE requests and one majority commit, 0.8 ms on the idle machine.
Default MooseFS answers from memory in 0.3 ms. Batching cannot help a single caller; `firn rm -r` batches, and is 119 times
as fast. Extracting a tar file adds a chunk sync and further commits for the data, times, owner and mode. The chunk sync
appends to a growing file, and so waits for the file system's journal; pre-written segments are untried.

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
