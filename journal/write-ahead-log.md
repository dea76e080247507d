# One write-ahead log for all shards

**Problem.** Every commit waits for an `fdatasync`, shards run on several threads, and a wakeup across cores costs about
45 us. The log must stay bounded although a shard can be idle or without a quorum.

## Decisions

**No writer thread.** The lane that finds no write in progress writes everything that is queued, and continues until the
queue is empty. A commit costs the two handoffs of `File::WriteAndSync`, and one more for a group on another lane. The
price: a lane that is busy delays the next write of all lanes.

**Truncation by restating.** Tracking the highest index per group and segment fails for a group without a quorum: its
uncommitted entries pin the oldest segment while other groups fill the disk. Instead, a group flushes its store and writes
one record with its term and its remaining entries, which supersedes all its earlier records. Idle groups, dead followers
and installed checkpoints are the same case.

**No manifest and no renames.** A first design stored the oldest needed segment in each frame. It is unnecessary:
replaying a superseded segment is harmless, because a full state follows it.

**A random salt marks the frames.** With a fixed magic number, a file name inside a stale record could imitate a frame.
The salt also lets recovery find the frames after a corrupt one with a plain search.

**Corruption is a rollback.** Each record names the position that it extends. After a skipped frame, a group's records no
longer connect, and its log ends there until its next full state. Every restart is treated as a possible rollback anyway,
so there is no repair code, and no need to tell a torn tail from a corrupt one.

**Recovery rewrites the last segment.** The first version only synced it. After a failed `fdatasync`, Linux keeps the
pages readable and clean, so the restarted process would acknowledge a frame that never reaches the disk.

**Entries are served from memory only.** They are dropped once all members have them, so memory is flat in a healthy
group. Known limit: if a shard logs more than 64 MiB (about 200,000 commands of 200 bytes) while a checkpoint is being
transferred, the follower needs another checkpoint. For stores of many gigabytes under load, the follower must spool the
entries during the transfer, or the leader must read them from disk.

**Checkpoints are installed in place.** A second store and a swap would need twice the space. Overwriting is safe: the
checkpoint ends in a committed entry that the follower lacks, so a majority without it has everything.

**One timer per lane.** With a timer per group, 24 idle groups sent 960 messages a second in the simulator. One timer
with ticks aligned to the clock brings that to at most 240, whatever the number of groups.

## Measured

`raft_bench`: 3 nodes in one process, TLS on loopback, one ext4 disk, commands of 200 bytes, RocksDB. Single runs of 3 s
on a 32-core machine with a load average of 7 from other jobs.

| Groups | In flight per group | Commits/s | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1 | 1 | 2,318 | 0.39 ms | 0.99 ms |
| 1 | 16 | 21,861 | 0.68 ms | 1.6 ms |
| 1 | 256 | 59,056 | 4.2 ms | 9.5 ms |
| 8, on 2 lanes | 1 | 12,075 | 0.63 ms | 1.2 ms |
| 8, on 2 lanes | 16 | 116,056 | 1.0 ms | 4.5 ms |
| 8, on 2 lanes | 256 | 205,781 | 9.6 ms | 18 ms |

At 256 in flight, 79% of the lanes' CPU time is in RocksDB's write, of which the applied position is one of two keys.
Writing several entries in one batch would save that key; the state machine would then need to read its own batch.

Six later runs of 4 s, with 8 groups and 64 in flight while other builds and tests shared the machine, gave only 42,000 to
67,000 commits/s at a p99 of 18 to 33 ms. Over their 1.2 million commits the heap of the three nodes, RocksDB included,
moved between 74 and 224 MiB without a trend.
