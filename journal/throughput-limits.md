# What limits restores, mdtest and many clients

2027-01-07. The figures are in earlier-figures.md. Streaming and the tools have their own entries (streaming.md,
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

`firn rm -r` fell from 148,500 to 78,900 a second over the same changes. The last section has the causes.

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
failures, and polls.md the idle polls. The rate is still 18 to 43% of the roofline in earlier-figures.md, and varies by a
factor of 2 between runs. In one profile the generator took 2.2 of 6.3 busy cores and the metadata servers' loops 3.4; the
kernel's clearing of new pages had 14% of the samples. Without polling in the event loops, one run peaked at 19,000.

## Benchmark mistakes

- mdtest reused one directory for all process counts, and failed with `EEXIST` on durable MooseFS, probably from names
  that its mounts still cached. That cut the series short. Each count now has its own directory.
- CephFS with `mds_early_reply=false` on 1 GiB OSDs stopped answering in its third mdtest run. In the other two, one
  process reached 136 creates, 1,663 stats and 117 unlinks a second, and the shared directory 195, 630 and 150.
- Time limits that were too tight lost two of three runs of the coordinator and of the clients, and all idle runs of the tools.

## mdtest on the idle machine

The figures are in `earlier-figures.md`. The earlier ones were from a loaded machine, so they do not show what today's
changes gained, and `own-directories.md` was not timed by itself.

Unexplained: unlink reaches 10,400 a second with 16 processes and 8,000 files, but 7,500 with 32 or 64 processes and
32,000 files, where create does not fall. No profile was taken.

`firn rm -r` fell from 148,500 to 85,400 files a second. Going back from 4 to 8 metadata threads gives 105,500, so that
default, chosen for the main job, explains about a third of the loss. The rest is not bisected.

## Causes of the regressions

2027-01-08. An idle machine with 32 cores; medians of three alternating runs, with the range. Profiles are from a loaded
machine. Each series had its own virtual machine, so compare only within a table.

### `firn rm -r`

| 200,000 files | Files a second | Metadata CPU time, s |
| --- | --- | --- |
| Commit `2a0ef48`, which had given 148,500 | 146,800 (142,600 to 152,200) | 24.2 |
| Before | 89,300 (79,300 to 93,900) | 25.2 |
| Before, with 8 metadata threads and no flush below 16 MiB | 135,800 (131,300 to 141,900) | 24.0 |
| Before, with static RocksDB and the tombstone policy (`key_value_store.md`): kept | 103,100 (91,300 to 106,100) | 21.0 |
| That, with 256 tasks in the walk instead of 64 | 145,000 (136,400 to 150,700) | 16.9 |

Two deliberate changes together explain 81% of the loss: 4 threads, for the main job, and early flushes, for level memory
(`server-memory.md`). The threads alone were a third, above. The CPU time hardly differs, so presumably the flushes move
work onto the event loops, which then read files instead of the memory table. Both changes stay.

256 tasks were rejected. They put four times as many batches ahead of other users' requests, in `hsm restore -r` too. And
less CPU time for the same files suggests that part of the gain is orphan collection that happens after the command.

Reading each name by itself was 15% of the event loops' samples, so a batch now reads its names with one scan. That came
after this series, and was not timed.

### The coordinator

| 1 million restores, 4 threads, static RocksDB | Draining, a second | With queueing | Metadata CPU time, us |
| --- | --- | --- | --- |
| Tombstones mark every flush | 59,100 (58,800 to 69,100) | 47,300 (46,500 to 55,200) | 310 (277 to 318) |
| The tombstone policy | 64,600 (61,600 to 66,800) | 51,200 (49,200 to 53,200) | 226 (216 to 234) |

The deletion trigger cost 27% of the CPU time. Its effect on the rate is within the noise, because cores are idle. The
first row is already far from the earlier 37,200 and 571 us: it has the raised flush threshold and the static library,
which were not timed apart. With the shared library and the old trigger, compaction had 36% of the samples, the event loops 34%, and the
write-back workers 25%. A write buffer of 2 MiB instead of 512 KiB, to merge a claim with its completion, gave 231 us
against 239 (loaded machine, one run), and was not kept.

### mdtest

The first guesses were the store's cache and the revocations. Samples by thread showed instead that one event loop had
72% of all loops' samples: the ranks' directories are at depth 4, so nearly all were on their parent's shard.
`directory-placement.md` has the remedy. The run with 16 processes was not repeated.

| 64 processes, 32,000 files | create | stat | unlink |
| --- | --- | --- | --- |
| Before | 23,600 (22,200 to 25,600) | 56,700 (51,800 to 67,800) | 13,700 (13,400 to 15,100) |
| Directories spread | 28,300 (20,900 to 33,700) | 86,600 (81,600 to 90,300) | 34,500 (34,400 to 35,000) |
| And static RocksDB with the tombstone policy | 33,300 (31,300 to 34,800) | 81,700 (76,400 to 82,900) | 34,100 (31,200 to 35,500) |
| That, without `own-directories.md` | 23,500 (21,200 to 29,400) | 90,800 (80,500 to 95,500) | 34,900 (32,500 to 35,600) |

Each run had a new cluster, and a phase lasts only 0.3 to 2.4 s. The first row is 1.5 to 2 times the earlier series, for no
known reason, so these figures must not be compared with that series' MooseFS.

### 3,000 clients on 32 cores

| Operations a second | 60,000 offered | 150,000 offered | p99 at 30,000, ms |
| --- | --- | --- | --- |
| Before | 49,300 (46,800 to 51,100) | 36,900 (33,400 to 37,700) | 306 (86 to 909) |
| Intents and sessions indexed | 55,200 (52,600 to 56,900) | 41,800 (35,600 to 45,300) | 190 (76 to 218) |
| That with 8 metadata threads, one run | 56,300 | 45,300 | 35 |

Each request in a directory visited all of its intents, each prepare all intents of the shard, and each new session all
sessions. Intents pile up when a shard is behind, so requests cost most under overload.

The target stays missed: 55,200 is 19% of the roofline, 286,000 a second for 32 cores at 112 us. **The limit is one
thread.** In all seven runs, under overload one event loop was 99 to 100% busy, while all loops together used 7 to 8 cores and the generator
10 to 11. The busiest directory gets 13% of the load, so its shard gets about 24%, and a thread for each shard gains little.
The loops' largest cost is `send`, a third of the samples, because each reply has its own connection. Half of the roofline
needs that shard 2.6 times as fast. Not tried: TLS and socket I/O on other threads than the shard's.
