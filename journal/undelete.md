# Undelete

A deleted file's copies stayed on tape for `purge_delay`, but the unlink dropped everything that could find them: the purge
record had only the object's id. Undelete needs the name, the inode and the locations. It must not scan, add a wait to the
lock order, or cost the main job more than 3%, and 14% of that job's operations delete a never-archived empty file.

## Decisions

The rejected options in this table were reasoned about, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a record? | On the inode's shard, under the old parent's FID and the name. One log orders it with the purge. A listing asks all shards | On the parent's shard, which does not know whether a remote inode was archived, and would need a second record. A trash directory, which makes each unlink a cross-shard rename |
| What is a path? | Resolved at the undelete, from the directories that have or had each name. A directory's rename leaves a record too | A path in each record: an unlink would have to read its ancestors on other shards |
| Who wins against the purge? | The entry that advances the purge clock also sets an expiry clock, which never decreases. The purger and the undelete both compare with it. An intent holds it back | Comparing with `purge_delay`: a longer delay after a restart would revive a half-purged copy. A log entry before each batch of purges |
| How does a new FID own a copy that names the old one? | The inode keeps the whole id, and table `o` maps it to the owner. The new inode is on the same shard | Renaming the copy, whose id is in the volume's header |
| Two undeletes of one file? | The second fails at once and asks again. So nothing waits for the intent that is taken out of shard order | A lock on the old FID, which would allow a cycle |
| Do empty files leave records? | Yes. The policy never archives them, and a tree without its `__init__.py` is not the same tree | Recording only archived files, which also could not name the files that had no copy |
| What bounds the records? | Four queues in log order, each with a limit. One shard at 55,000 operations a second fills the million of the recent empty files in two minutes, and evicts nothing else | One queue. Time segments in the key, which save the queue's write but multiply the seeks of each listing |
| Which entries belong to a deleted tree? | The last run of deletions without a pause above a minute, twice the bound on a call. The command counts what it leaves out | Everything since the directory's last addition, which loses files if a job still writes during `rm -rf`. The caller's process, which `xargs rm` changes |

## Cost to the main job

`apply_bench 100` applies 192,000 creates, renames and unlinks, a third each, as in the main job's mutations. Its variants differ
only in the entries' version, and in a trim of 256 records in every fifth round. The machine had 32 cores and a load average of 110.

| Variant | Instructions in `Apply` (callgrind) | CPU us for each entry, median (range) of 7 concurrent runs |
| --- | --- | --- |
| No records | 6.84 billion | 8.4 (7.0 to 10.1) |
| Records | 7.27 billion, +6.4% | 8.7 (8.4 to 10.5) |
| Records, and as many trimmed | 7.70 billion, +12.7% | 8.7 (8.0 to 10.1) |
| The same with a point read for each queue item instead of a scan (not kept) | 8.56 billion, +25% | |

The times are too noisy to show a difference. Mutations are 42% of the operations, and applying one takes 7.3 us of a leader
that needs 21 us for each operation (`shard-thread.md`). So the instruction counts amount to 0.9% of the leader's thread, and
1.9% once a queue is full. That is an estimate, and it leaves out the store's worker threads. The cost is spread over the
store's handling of two more keys.

## A tree of 200,000 files

`test_undelete.py -k large_tree --full-size`: 1 KiB files in 200 directories, archived and released, on the default local
cluster, at a load average of about 95. One run.

| Step | Seconds |
| --- | --- |
| `rm -rf` | 575 |
| `firn undelete -r` | 4.1 |
| `firn hsm restore -r --wait` | 5.7 |
| `diff -r` through another mount, which found no difference | 240 |

`rm` and `diff` make one call at a time. The undelete sends 128 files in a log entry, for up to 64 directories at once.

## What went wrong

- The listing asked every shard of the cluster map. The simulator added a shard that had no leader yet, and the call failed.
  It now asks the open ones, after fetching the map, because an idle mount's old map would silently miss a shard.
- An HSM request right after a cross-shard undelete got `STALE`: the reply precedes the intent that creates the inode. Before,
  only directories were created that way. The simulator found it once in 700 seeds.
- Bringing back a removed hard link gave any former reader a live file that had since been reachable only through a private
  directory. That is now for the owner.
- A tree whose first records had expired came back in part and without a word. A directory now counts its deletions.
- A restored backup offered files that the lost history had purged.
- A write that is still buffered at the unlink commits to the orphan, and the record would have called the archive copy current.
  Any change to an orphan now marks it as outdated, also one that was made after the unlink.

Repeated on `54ad4ec` with 200,000 files, beside other tests: `rm -rf` 177 s, the undelete 2.9 s, the restore 5.2 s, and `diff -r` 100 s, equal.

## The exact rules in 0.4.0

The guide has the common cases.

### What comes back

| State | Was | Result |
| --- | --- | --- |
| `recoverable` | A file whose current content was archived, an empty file without an archive copy, a directory, a symbolic link or a special file | Comes back. A directory has the mtime that it had before its entries were removed |
| `hard-link` | One name of a file that still exists | Becomes a link to that file again. The names of a deleted file come back as links to one new file |
| `outdated` | Modified or emptied after its last archive copy, also through a descriptor that was open at the unlink | Refused and named. With `--outdated` the archived version comes back, with a warning and the present time as its mtime |
| `not-archived` | A file with data and no archive copy | Named on standard error, with exit status 1. Its data was freed at its last close |

### Generations

| Case | Result |
| --- | --- |
| A path was deleted several times | The newest file, or the newest tree. `--list` shows up to 100 generations for each shard |
| A file was renamed over | Rename the present file first, since undelete replaces nothing |
| Entries were deleted long before their tree | The tree's removal is the last run of deletions in it without a pause above `--max-pause`. Earlier entries are left out, and the command prints their count |
| A directory was deleted and created again | Deleted entries come back into the new directory. A name that exists there is reported and kept. If the new directory is less private, they are refused |
| A directory was renamed after the deletion | The file comes back under whichever path is named, the old or the new. The old one is for root and for whoever has owned the renamed directory both then and now, and creates the old directories again |
| A directory was deleted, and a later one of its name was renamed | `-r` brings back the deleted tree, and what was deleted in the later one |
| A part of a tree was brought back, and its directory renamed | The other entries come back under either path |
| The order of a path's generations is unknown | Refused with exit status 1, until `--fid` chooses one. That happens if they were in different directories and on different shards, and the servers' clocks contradict the order in which those directories had the path |
| The command was interrupted | Run it again. It passes over what it has brought back |

### Permissions

| To | A user needs |
| --- | --- |
| Name a deleted file | Search permission on each directory of its path, as that directory is now or was when deleted |
| List or descend into a directory | Also read permission on it |
| See a file in a listing, or bring it back | Read permission on the file as it was |
| Create a name | Write permission on the directory that gets it, and room in the quotas |
| Use `--outdated`; see or bring back one name of a file that still exists, or that was changed under another name | To be the owner or root |
| See or bring back what was deleted before a directory of its path was moved to another directory, or may have been opened to more users by `chmod`, `chown` or an ACL | To be its owner or root |

A file that neither its owner nor root brings back loses its setuid and setgid bits. Only root brings back a device.

Nothing comes back below a directory that has replaced a deleted one and may let more users list or search it: one with
another owner than the old one or root, with more permissions for the group or others, or with another group or ACL that has
any. This applies to root too, and not if the deleted directory was open to all. Rename the new directory, or give it the
permissions that the error names.

Write permission and quotas are checked for a file and all its missing directories before the first of them is created.

### Limits

Each removed name leaves a record on the shard of its inode. A record expires together with the archive copy. Each shard also
drops the oldest records of a kind beyond these counts, in which a record counts once more for each KiB of its size.

| Kind | Records for each shard |
| --- | --- |
| Files with an archive copy | No limit |
| Directories, renames of directories, symbolic links, and hard links other than the last | 8 million |
| Other files without an archive copy | 4 million |
| Empty files without one that were modified in the 10 minutes before their deletion | 1 million |

- Each entry expires by itself, so a tree whose removal began about `purge_delay` ago may come back in part. The
  command then reports the directories that it knows to be incomplete, and exits with 1.
- A record is about as large as its inode was, so a deletion frees metadata space only when the record expires.
- A path can lead through deleted directories, but not through a deleted symbolic link.
- The command needs all shards, and asks each about every directory that it visits.
- The servers' wall clocks decide which deletions belong to a tree's removal.
- While the metadata disks are nearly full, deleted files leave no record and cannot be brought back; directories still can. Their
  directory gets one marker instead. Until it expires, the earlier deletions in that directory need `--fid`, and `-r` and `--list` report the directory as incomplete and exit with 1.
- Files that were deleted before the upgrade to a version with undelete have no record.

### Against the purge

A shard's leader purges a copy only after a log entry has marked its records as expired, and the same log refuses an undelete
from that entry on. So an undelete either succeeds and cancels the purge, or fails and creates nothing. Until then, the copies
of a deleted file are repaired and moved off leaving nodes like any others. After a restore or rollback of the
metadata, the shard asks the archive nodes about earlier deletions, and leaves out those whose copies are gone. The formats list the records.
