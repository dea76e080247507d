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

## The rules as of 0.4.0

The [operator's guide](../docs/operators/recovery.md) has the contract. These are the details behind it.

### Accepting a rollback

`firn accept-history --config FILE` lets every halted shard continue with the metadata that it has. It is the procedure of a
restore, with that metadata as the backup, except that no file is added. So all data and
archive nodes must run, on empty directories if need be, and after an interruption it is run again. The other shards are halted too until it ends.

| The lost history had | The file | In the report |
| --- | --- | --- |
| Left its content in place, appended to it, or compacted it | Is as in the metadata | |
| Removed its chunks, and that content is archived, even if only since | Is released | |
| Removed its content, and archived a newer one | Is released, with the newest copy's content, owner, mode and mtime | `updated` |
| Removed its content | Keeps its names, and reads give `EIO` | `lost` |

- The chunks and copies of the lost changes go into quarantine. Until it ends, the right disks and a second
  `accept-history` bring those files back.
- A later rollback halts the shard again.

A name and its inode can be on different shards, which may have returned to different times. The command ends the open transactions, scans all names and
inodes, and makes them agree without removing an inode:

| It finds | Result | In the report |
| --- | --- | --- |
| A name whose inode does not exist | The name is removed | `name_removed` |
| An inode whose link count or recorded directories disagree with its names | All names stay, those of a file as hard links | `relinked` |
| A directory with several names | The name in its recorded parent stays | `name_removed` |
| An inode without a name, or a cycle of directories | It is in `/lost+found/0`, named by its FID. Only root has access there, because the directories that protected it are unknown | `unnamed` |

Any of the directories that name such a file or directory, or that its inode records, may have held it while it was written. If they
protect it differently, only its owner keeps access, or only root if one of them is gone or excluded the owner.
A lost `chmod`, or a move whose inode and directories are all on rolled-back shards, leaves no record: repeat those before users return.

The report has one line for each inode, which is `lost` or `updated` if one of those applies too.

### Generations

Each restore and each accepted rollback begins a *generation* of the shard, above all that a storage node has seen or stores a copy of.

| Number | How it keeps rising |
| --- | --- |
| FID | The shard skips 2^32 above the highest that it or a storage node knows |
| Log index, term, write epoch, archive object id | The generation is in the high bits |
| A file's `data_version` and `layout_generation` | The same, so a mount that stays up drops what it has cached of the lost history |

### Quarantine

A chunk or archive copy that no shard names, and that no committed record has removed, stays on its node for `purge_delay`
and is logged with its id. It leaves the quarantine as soon as a shard names it. A data node asks again under each new leader.
Otherwise the node asks once more at the end, and deletes it. A *cold start* is a start of all replicas of a shard.

| Node | Deletes at once | Quarantines |
| --- | --- | --- |
| Archive | A copy that a purge record names | Any other copy that the shard does not name |
| Data | A chunk that a removal event names, also one that it missed while it was down. A chunk that the shard has fenced, if the node has read every event since the chunk's write and none has added it. | Any other chunk that the shard does not name, because its leader's store may be damaged. That includes writes that were unfinished when the node or all replicas of the shard stopped, and removals that the node has missed beyond the shard's last 100,000 events |

**For `purge_delay` after a restore or an accepted rollback, a node deletes nothing from before it**, whatever record or event
removes it, and no quarantine ends. So the operator can still turn to another backup or other disks. During that time the deletion
or release of an earlier file frees no space, and the drain of a node with items in quarantine does not end. Once
the metadata is known to be right, `firn backup confirm --config FILE` ends that period: the nodes delete what has been removed since, and the data of lost changes
stays for the rest of its quarantine. Without that command, a node that starts empty later counts `purge_delay` from its own start.

A power cut leaves the chunks of unfinished writes and restores in quarantine. `firn status` and `firn fsck` show the
counts, and do not take them for faults.

### How it is detected

Each leader of a shard begins a *branch* with a random id. A *position* is the number of changes to names, inodes, quotas, chunks and
archive objects so far, with the branch of the last one. A shard keeps the end of each branch, so it knows whether a
position is part of its history, however long a diverged log has grown.

Every data and archive node stores the latest position that it has seen of each shard, about a second old at most, and
reports it to each leader. It deletes something only on a message whose position continues the stored one.

An acknowledged change has two witnesses:

| Witness | How |
| --- | --- |
| A storage node | The shard sends the position to one node with the reply, or up to 10 ms later if it has just sent one. The node syncs it within a second. If it does not answer in 10 ms, all get the position. No reply waits for them. |
| The mount | After a failed poll, to a new leader and when it ends a session, it reports the position of its last change, until a storage node has synced it. A restart that leaves its connection silent is reported within 2 s, or 6 s on a shard with over 1,000 clients. |

| Situation | Behaviour |
| --- | --- |
| A change of leader | The shard serves at once. |
| A cold start | The shard serves when all data and archive nodes have reported, or 2 s after the first has, and waits while none runs. It also waits up to 7 s for the report of each mount whose session it has stored, and 1.5 s for other mounts. A lookup, `stat`, `open`, listing, or change of names or attributes whose 10 s end unapplied during that wait gets 15 s in all, unless its mount has just had other slow calls. |
| A node or a mount reports a position that the shard lacks, at any time | The shard halts. The other shards go on. |
| A node stores a chunk or copy whose FID the shard has not issued | The shard halts, whatever the node's position. |
| A node has seen no change yet, as after an upgrade or the loss of its index | It also reports a log index from the ids of its chunks or copies. The shard halts if its log is shorter. |
| Any shard is halted, or waits for a storage node | No metadata replica moves, so drains and replacements wait. |
| A node is itself empty or old | It objects to nothing, and catches up as usual. |
| Every node that objected returns with a disk that agrees | The shard serves again. |
| The disks are empty, and replicas of the shard have ever moved | It elects no further leader until `firn backup restore` or `firn accept-history --allow-empty-shards` runs. |
| The disks are from before a move of one of the shard's replicas | It elects no leader until `firn accept-history` runs, and then repeats the move. The former nodes of the shard must run, unless they have been removed; one replica is enough. Until then they keep their replicas, suspended. |
| The cluster map is old | Its group continues from the newest map that a node has. |

### Limits

- A rollback of changes without a witness is outside the fault model. Their chunks and copies are still quarantined.
- A mount that reports after the wait of a cold start halts the shard only then.
- A removed node cannot start again. So disks from before the removal of all three nodes of a shard are of no use: restore a
  backup, or give up that shard's files with `--allow-empty-shards`.
- A mount that has run on other metadata disks must be mounted again, unless a restore or `accept-history` has since begun a new generation.
