# Backup and restore

## The problem

Replication does not help against a wrong command or the loss of a site's metadata disks, and the archive is useless
without names. A backup must be consistent across shards, stall no call, and work through the cluster's TLS. A restore
must cope with storage nodes that have gone on for hours after the backup.

The rejected options below were ruled out by reading the code, and were not built or measured.

## The cut

| Option | Verdict |
| --- | --- |
| Pause new transactions, drain the running ones, take the snapshots | A new wait in the lock order, as long as the slowest shard or a dead client's lease |
| Independent snapshots, repaired at the restore | A transaction that begins and is forgotten between two snapshots leaves a file with no name or two, and no record of why |
| Markers on the transactions' own messages (the Lai-Yang snapshot) | Chosen. Without a backup it costs a look into an empty map for each message |

The snapshots are then a state in which the cluster could have crashed. Only three implications matter: a decision needs its
intents, a committed intent needs its decision, and a forgotten decision needs its commits. The first two are markers in
`PrepareResponse` and `FinishIntent`. The third would have needed a new response type, so a leader that expects a snapshot
postpones forgetting instead. The move lock's messages carry markers too, or a cut could have a directory move without
the earlier one that made it free of loops.

A new leader knows nothing of the backup and marks nothing. So each read confirms the read lease of the leader that took
the snapshot, and a change of leader restarts the cut. The pages already stored are kept.

The restore decides all intents itself, from the decisions in all snapshots. A staged intent without a decision is aborted,
which is consistent but could lose an acknowledged rename, so the backup first waits for those that exist when it starts.

`backup_cut_test.cc` lets one shard take its snapshot before a rename, directory move, link or mkdir and the others after it. With the
markers ignored, all 8 of those cases fail.

What remains is causality through clients: the snapshots are taken by concurrent requests, so a call on one shard can be
in the backup without an earlier call on another.

## Incremental backups

| Option | Verdict |
| --- | --- |
| RocksDB checkpoints, copying only new table files | The only option without a scan. But the files differ between replicas, so each change of leader makes a full backup; compaction rewrites unchanged records; and a checkpoint needs a flush, so it cannot be taken inside a message handler. Raft's checkpoints turned out to be streams of records, not files |
| Shipping the log | The log is discarded within minutes, and a restore would replay days |
| Pages that end at keys chosen by their hash, named by their content | Chosen. Any leader produces the same pages, and a change alters one page. The leaders scan everything each time |

Changing 1,000 files in different directories of 10 million, and adding 1,000, rewrote 798 of 10,421 pages: 95 MB against 444 MB.
That is more than the share of the pages, because a random record is more likely to lie in a large page. At the default rate an
incremental backup takes as long as the first, since the limit counts scanned bytes, which is what the shards pay for.

## Loading

Writing the stores offline would be faster, but needs access to each metadata node's disk and stopped servers. The pages go
through each shard's log instead, still compressed. That replicates them, and a counter in the header makes the load resumable.
They bypass `ShardState`, which would count usage a second time.

The new log starts at index 1, while the records have the old log's indexes as write epochs and purge order. A file released at
index 10^9 would refuse every write. Mounts and movers also ignore terms below those that they have seen. So the restore raises
the history's generation, and indexes and terms are offset by it. Mounts and movers then need no restart.

## Reconciling

- An archive that was running during the backup usually completed afterwards, and its copy may be the only content left. Ending
  the attempt writes a purge record for exactly that copy. So adoption comes first, and removes such a record.
- Queued actions get new ids, because the lost history has used, and perhaps purged, their attempts' object ids.
- A file whose chunks are gone loses its names. Leaving it with `EIO` would keep `fsck` failing for every file that was deleted
  after the backup. An older archived version goes to `lost+found`, since under the file's name it would pass for current.
- A bad copy is different from an absent one: the volume may only be unmounted. Such a file stays.
- Findings are records in the shards, so an interrupted restore still reports all of them.

## Wrong guesses

- That empty metadata nodes always elect leaders. Once a replica has moved, the map's election floor forbids exactly that, and
  the groups' initial voters may have left. The test with an added and a drained node found it; `accept-history` had the same fault.
  Both commands now restart the groups whose replicas are all empty.
- That resetting the clocks of the purge records would protect a file that was undeleted after the backup. Undelete expires by
  tables of its own, so the shard's expiry clock now rests for one `purge_delay` instead.
