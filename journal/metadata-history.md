# Metadata that is empty, old or from another history

## The problem

One start with empty metadata directories deleted every archive volume within 1.2 s, without a log line, and `fsck`
passed. A start on an old copy deleted every newer chunk and copy. The inventories asked the shard about each item, and
"no inode names it" was the verdict for garbage. Raft cannot help: when all voters are wrong in the same way, they agree.

The paths that delete:

| Path | Before | Now |
| --- | --- | --- |
| Archive inventory | Purged on absence | Never deletes; quarantines |
| Purge request | Trusted | Carries a position that the node must have confirmed |
| Chunk removal event | Trusted | The same |
| Chunk verdict, after a fence or in an inventory | Deleted on absence | The same, and quarantine across a cold start |
| Chunk migration | Needs three confirmed copies under one placement version | Unchanged. An old map group could have issued a version twice, so it now adopts the nodes' newest map first. |
| A lost chunk releases its file; an object without copies is forgotten | Need a confirmed copy, or a resident file | Unchanged, and refused by a halted shard |
| Reclaiming a segment or volume that the node's own index finds empty | | Unchanged. After the loss of an index, what follows a damaged header is dropped and rebuilt from the other nodes. |

## What identifies a history

| Option | Verdict |
| --- | --- |
| A random id of the file system, written at the first start | Catches empty disks, but no old copy. |
| The highest log index or (term, index) that a node has seen | An old copy elects leaders and logs entries, so it reaches both again. |
| A hash chain over all entries | Exact, but the shard must keep a hash for every position that a node may present. |
| A random branch id for each term, and the end of each branch | Chosen. One entry for each election, and one record for each term that changed something. |

The first version required the shard to contain the node's latest *branch*. Thinking through an old copy in which most
shards were idle showed the flaw: those shards serve, the nodes adopt their new branches, and the right disks are then
refused. So only entries that change the header's counters count, and a position names the branch of the last such entry.
That also costs no extra write, since those entries write the header anyway. The price is that a rollback which loses
only renames or attribute changes goes unnoticed; it can destroy nothing.

Nodes from before this format have no position. Their highest FID takes 48 seeks, and the epochs and action ids of their
newest items are log indexes, so they can object at the very first start without a full scan.

At first the FID was compared only for such nodes. But a position lags behind the node's own chunks: on a busy machine, one of six
clusters that stopped right after writing two files then served from the older metadata, and quarantined both. The highest FID now
always counts.

## Halting

Read-only service was rejected: an empty tree is a wrong answer, and `rsync --delete` would carry it into the backup.
The conflict is in the log, so a failover keeps it without asking anyone. Only a cold start waits for reports, since a
leader that a current voter has elected cannot have lost anything; waiting at each election would add 2 s to a failover
whenever a storage node is down. A cold leader often hands over before it can propose, so its successor counts as cold
too if the preceding term logged no branch.

Mistakes that the simulator found, the first in 9 of 400 seeds and the others in 1 of 1,000 or 2,000:

- The root was created by a proposal that now waited for the reports, and a `mkdir` overtook it. The first branch entry
  creates it.
- The report shared a router with the inventory. Each refused inventory call moved the router off the leader, in step with
  the report's retries, so that node never reported. The tracker has its own router.
- A root that held only directories of other shards had changed no counter, and served empty. Such a name counts now.
- An added shard waited 2 s for frozen archive nodes, and again after each handover. It has no past, and skips the wait.

Ids that an old history would issue again: FIDs skip ahead at an acceptance, action ids carry its generation, and chunk
ids have a random part. Session ids were log indexes, so a mount that outlived a change of disks could have been given
another client's stored replies. They now start with 23 random bits of the latest cold start.

## How much to quarantine

Quarantining every garbage verdict would keep a week of removed chunks on any data node that was down for a minute, and
the temporary file of every killed mover. A rollback needs a cold start, so only chunks that straddle one are doubtful.
The node also stores its position in the event log now, which is safe once the history is checked, and so learns of missed
removals from records. What remains after a power cut is the writes that were in flight.

## A repeated poll carried an outdated claim

A backup test wiped the metadata two seconds after the cluster's start, while the storage nodes kept running. On a busy
machine it passed; on a quick one the empty shards served, and an archive copy went into quarantine. A node built its claim
once for each call, and the router repeated that call across the restart. So the new leader judged a claim from before the
copy was stored, and the node then adopted the new branch. The claim is now built again for each repeated attempt.
The first attempt after an answer still reuses the FID, which saves a search of the index for each shard every second.

## Clocks

A purge record had the leader's wall time. A clock one day ahead for 12 s blocked the queue behind such a record for a
day, and purged everything older a day early. Ordering the queue by time would cure only the first. The delay now runs on a
clock in the log that leaders advance by monotonic time, in ticks of at most 10 s and only while purges are pending. Time
without a leader does not count, and records of the older format wait a whole delay again; both only make a purge late.
The quarantine counts the node's running time likewise.

The policy's queues are sorted by time, so a future key blocks no other. But its file stayed unarchived and unreleasable
for that day, so the leader moves such keys to the present. Tombstones still expire by the wall clock: an early expiry
lets a late copy in, which the inventory then quarantines. Pins are wall times by their meaning.

## Reading the medium

Archiving 100 MB read 4 to 12 KB from the disk: the read-back checked the page cache. `POSIX_FADV_DONTNEED` before each read
was rejected without a trial, because it keeps a large folio that the range covers in part, and because the scrubber would
evict the chunks that readers use. The read-back, both scrubbers and `fsck --verify-content` use `O_DIRECT`.
`test_read_back.py` compares the processes' `read_bytes` with the file's size.
