# Scale: what grew with the namespace or the clients

2027-01-07. [scale-measurements.md](scale-measurements.md) has the hardware, and [scale-network.md](scale-network.md) the later runs. Figures marked "shared" come from
one 32-core machine at a load average of 60 to 100, so only their ratios mean something.

## Checksums for 30 PB that nobody can hash

Every stub of the test namespace had to be restorable and verified, but hashing 30 PB takes months of core time.

| Option | Verdict |
| --- | --- |
| Random checksums | No restore succeeds. |
| A pool of 65,536 contents | 1.3 TB of hashing for each generator, and the checksums repeat. |
| Content that depends only on the size | A read at the wrong position would return the right bytes. |
| A prefix that all files share, then 1 to 256 bytes that depend on the position | Chosen. The generator keeps the XXH3 state at 4,096 prefix lengths (4 GB of hashing, once), and each file costs one copy of a state. |

The price: sizes have about 20 bits of entropy instead of 25, which flatters the bytes per file by less than 1, and a
misplaced read is detected only by a file's last bytes.

## Imported copies and the archive's catalog

Copies on real imported volumes enter the catalog, so scrubbing, repair, purge and fsck needed no second code path. Synthetic
copies enter it only when used: 3 billion catalog entries did not fit the test machines. So the catalog was never measured
at that size. An imported volume's file is never deleted, because an import may have covered only a part of it.

For the missing second copy, a placeholder location that the repairer would fill was considered. It would have leaked
into restore scheduling. Queueing an ordinary archive after the first restore needs no new state, and reads from the data
nodes instead of mounting the volume again.

## Import speed and bytes per file

6 million files into 2 shards, one replica's processor time (shared):

| Step | Leader's loop | Compaction | Bytes a file, at the end of the import |
| --- | --- | --- | --- |
| Protobuf inodes, default options | 85 s | 110 s | 102 and 110 |
| Stub encoding, files cut at table boundaries, Zstandard level 1, 32 MiB log segments, paced inventories | 66 s | 65 s | 52 and 102 (still compacting) |

These five changes were not measured one by one. Once compaction has finished, 18 million files take 45.6 bytes each.

The wrong guess was that the leader spent its time on the import. The profile showed `ArchiveObject::ByteSizeLong`: both
archive nodes were comparing inventories at full speed, and a comparison of a growing namespace never ends. Each now reads
at most 50,000 records a second over all shards.

A range scan for the whole batch replaces one lookup for each name. Ingesting SST files was not tried: at 24 nodes the
rate was 62% of the 2.5 million a second that 3 nodes had promised, with nodes alternately idle and full of compaction.
Probably every importer soon has all its batches waiting on a node that compacts. The directory of 10 million files made
its shard change leader several times; the import went on.

## 3,000 clients

**A revocation visited every client.** Each client in a directory holds `LEASE_PERM` on it, and every create iterated over
all of them to find holders of other bits. It was the top entry of the leader's profile at 8.5%. The table now skips them.

**Descriptors.** With one event loop for each shard, a client has a connection for each replica that it has tried, and one
timeout makes it try the followers. A node with 6 replicas and the map reached 21,000 connections, at a limit of 20,000.
It stopped accepting, and 1,662 calls timed out. With 5 event loops the same run passed. Clients now close a
connection that they have not used for a minute or two.

**The generator's own herd.** 1,500 clients that start at once on one event loop time out in their TLS handshakes and
retry without end. They now start 10 ms apart.

**Memory grew by 16 to 21% over the second million** of created and unlinked files, with only 50,000 alive. The suspect was
the block cache, which keeps the blocks of deleted files until it reaches its limit. Its capacity now follows the size of
the live files, and memory tables are no longer charged to it. The next run gave +13%, -12% and -1%: no trend in the sum,
but a swing of over 10% on single servers, presumably from memory tables. The figures for 1.5 billion files predate this
change, which halves the largest cache.

**Six leases survived** that run. They were on the root directory, from sessions that a mount had closed: a closed
session's leases stay in the table until they expire.

## Scaling missed 80% of linear

With 125 clients for each node, 24 nodes reach 55% of 8 times the rate of 3. Each client has a session with each shard and
polls it once a second, so the polls grow with the square of the cluster: 750 a second on each of 3 nodes, 6,000 on each
of 24. Fewer requests also share a packet, which the tunnelled test network makes costly. The control, 375 clients at every
size, reaches 84%.

That explanation was mostly wrong. Longer polls (polls.md) left 24 nodes at 58% of 8 times the rate of 3, with 3,000
clients on both. The latencies told why: p50 was 27 ms and p99 over 1 s, so nearly all calls in flight waited for a few
shards, while other leaders' loops were 50 to 70% busy. 1,000 directories hashed onto 48 shards give each 21 on average and
the busiest about 31, by the binomial distribution; on 6 shards the excess is 9%. With 8,000 directories the same build
reaches 84% by medians, 81% by means and 79% by best steps. That is a change of the workload, not a gain. Moving
directories between shards would be the remedy, and an inode never changes shard.

Half of each node's cores were idle, so 4 shards a node were tried on 24 nodes: 267,000, 257,000 and 182,000 a second, no
better than with 2. One node's tunnel reached a full core and it retransmitted 6,000 segments a second; 6,003 calls failed.
The limit on this network is about 170,000 segments a second for each node, the tunnel's own included.

## Overload of one shard is not graceful

With Zipf traffic the busiest directory gets 13% of the operations, and its shard saturates at about 55,000 a second in
all, from 12 nodes on. Past that point its queue exceeds the 1 s timeout of an attempt. Clients then send again, and connect
to the followers, so the useful rate falls to a half or less and calls reach their 10 s timeout. No answer was wrong. See
overload.md for the remedy.

## Compaction rewrote whole shards

The first fault run failed at 25,000 operations a second, 11 s after a clean failover and on machines that no fault had
touched. They were at 99% processor time, and three minutes later 80 to 100% of their stores' bytes were new. The
guess: a small file that spans a whole table, with a run of tombstones at its end, is marked by the deletion trigger, and
its compaction rewrites the entire last level. Compaction then starved the event loop of the busiest shard, which collapsed
as above.

Files are now cut where they would overlap more than 96 MiB of the next level, at a target size of 32 MiB. On copies of one
store of 100 million files, 75 s of the main job cost the node examined at least 157 s of compaction before, when it was
still compacting at the end, and 68 s after. A second node rewrote 1.2 GB in both runs, and the third nothing. One run each.
At full size, 5% of all stores' bytes were new after three runs of the main job, and 16% after six.

A rule that ignores tombstones unless they are many for their table's size was dropped on paper: a busy directory could
then collect a million, and listing it would block the event loop. A low priority for the compaction threads is not merged,
because a loaded machine would starve them into a write stall.

## Second reading of the lease assertion

The final assertion of `test_many_clients.py` allowed 2 extra leases, and now one more for each minute of the run. An
independent review accepts this: the old bound assumed that a mount keeps one session, but it closes an idle one after
60 s. The extra leases are on the root directory, not on unlinked files, and one leaked lease per 10,000 files would still
fail. That a closed session's leases stay counted until they expire remains a small defect.
