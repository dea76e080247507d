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

## The rules as of 0.4.0

The [operator's guide](../docs/operators/recovery.md) has the contract. These are the details behind it.

### What becomes of a file

| After the backup, it was | Result | In the report |
| --- | --- | --- |
| Not changed, renamed, or appended to without an archive | As in the backup | |
| Archived and released | As in the backup, but released | |
| Deleted, while its content is still stored | As in the backup | |
| Changed and archived | Under its old name, released, with the newest copy's content, owner, mode and mtime | `updated` |
| Changed and archived after the restore of another backup, or after a rollback | That content may lack changes that this backup has. So it becomes a new file, which is in `lost+found` unless its name is free. If it is the only content that is left, the file gets it, and keeps its links and extended attributes | `adopted`, or then `updated` |
| Created and archived, also if deleted since | Released, under the name that it had when it was archived, or in `lost+found` | `adopted` |
| Deleted before it, brought back by an earlier backup or a rollback, and archived | The same, with a new FID | `adopted` |
| Replaced by a new, archived file of the same name | The old file keeps the name, and the new one is in `lost+found`. If the old content is gone, the new file gets the name | `adopted`; then also `lost` for the old file |
| Wholly overwritten or deleted, and only an earlier version is archived | That version is in `lost+found` | `older_version` |
| Wholly overwritten, emptied or deleted, and no version is archived | Its names are removed | `lost` |
| Overwritten or truncated in part, so that only some of its data is still stored | It is in `lost+found`. What is left can be read, and reads of the rest fail with `EIO` after 8 s. `firn fsck` reports those chunks as missing until they are overwritten, or the file is truncated or deleted. An earlier archived version becomes a second file there, unless the file is partly released and so still reads from it | `damaged`, with a path in `lost+found`; `older_version` for the second file |
| Left with only bad archive copies | It stays, and reads of released data fail with `EIO` | `damaged` |
| Archived, but no copy has an intact header | That version is not adopted | `unreadable` |
| Imported, and moved to Firn's own volumes by a retirement, a drain or a repair | As if created and archived. If 0.2.0 has moved it, it is root's and has no name | `adopted` |
| Imported, and still only on imported volumes | Absent, because such a copy has no header. Import the manifest again. | `not_imported` counts those in a catalog |
| Undeleted, with an archive copy | Undeleted again, because `firn undelete` returns only once an archive node has recorded it | `adopted` |
| Undeleted while no archive node answered, of which the command warns, and none has since; or all catalogs are lost | Deleted again. Nothing expires for a whole `purge_delay` after the restore: `firn undelete -r --list MOUNT` lists the deleted files, and `firn undelete PATH` recovers one. | A warning with these commands. `deleted` counts all deleted files that still have a copy |
| Created and never archived | Absent. Its chunks stay in quarantine. | |

Compaction and the freeing of overwritten data cost no file whose data is unchanged since the backup: the restore finds the bytes
in the chunks that they were copied to.

A header has no extended attributes and no ACL. So an adopted or updated file has no setuid or setgid bit, and unless it had
no ACL or the backup's when it was archived, only its owner has access. An adopted file inherits `norelease` from its directory.
Directories, symbolic links and hard links that are newer than the backup are lost.

The directories return to their state in the backup, so a header or the record of an undelete also tells which directories protected the file then:

| A restored path of the file lacks | Result |
| --- | --- |
| A directory with the same owner, group, ACL and read and search bits as one that kept some users out | Only the owner has access |
| The same name in a directory that some users could search but not list | The same |
| Such a directory that kept the file's owner out. The owner counts as a member of the file's group only | Only root has access: the file becomes root's, which the report says, or is in `/lost+found/0` |
| Unknown, because the shard of a directory was down at the time, or the path had over 256 directories | The same |
| Unknown, because the header is from before 0.3.0 | Only the owner has access |

If the file had hard links in several directories, the protection of any one of them suffices.

No storage node records renames and unlinks. So if several adopted files have had one name, none gets it: all are in `lost+found`, and the report marks each
with `several files have had this name` (`has_name_conflict` in JSON).
A file goes to `/lost+found/UID/PARENT/NAME` if its directory is not in the backup or its name is taken. `PARENT` is the
inode number of that directory, so its files stay together. Only the owner can enter `UID`. If a user has created
`/lost+found`, the restore uses `/lost+found.1`.

No FID, archive object id, write epoch or session id of the lost metadata is issued again. Queued archives and restores
of the backup are queued again. A `firn hsm ... --wait` that waits meanwhile fails with `EAGAIN` for its unfinished files, and a blocked reader asks again.

### Durations

`python3 bench/time_backup.py --files N DIRECTORY` imports N files on synthetic volumes into a default cluster on one machine.
Between its first two backups it changes about 1,000 files and adds 1,000, and the restore adopts 1,000 more. These are single
runs on 32 cores and one disk, which other jobs kept at a load average of 80 to 360.

| | 10 million files | 100 million files |
| --- | --- | --- |
| First backup | 14.9 s, 444 MB | 141 s, 4.49 GB |
| Incremental backup | 15.7 s, 95 MB | 139 s, 121 MB |
| First backup with `--rate 64GiB` | 3.0 s | 34 s |
| Backup of unchanged files with `--rate 64GiB` | 2.0 s | 24 s |
| Restore | 25 s | 270 s |

The default rate sets the first two durations. At that rate the three metadata servers together used about one core. The restore
did not have to verify these files' copies, which for real volumes takes one catalog lookup for each copy.
