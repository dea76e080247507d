# Classes and expiry

2027-01-10. One policy served the whole cluster, a change of it needed a rolling restart, and nothing expired scratch data. A purge script over `firn find --unused-for` can delete a live
file: its answer is old when `rm` runs, and it rests on the atime. Only the chosen options were built. The other verdicts are from reasoning.

## Where a file's class is kept

| Option | Verdict |
| --- | --- |
| Reuse projects | They bring `EXDEV` and accounts, and a class could not nest apart from a project |
| A class id in each inode, propagated like a project | Every rename compares classes, stubs grow, and a subtree that has moved out keeps the old id until the propagation reaches it. Expiry would still have to read the ancestors |
| Each shard scans all its inodes | A small scratch tree would cost a scan of 1.5 billion files |
| **A registry of directories, a walk from each, and a lookup of the ancestors** | Chosen. No inode names its class, so a create or a rename does nothing new, and `apply` is one record |

Shard 1 has the registry and copies it to all shards; a command returns once all have it. The mount edits the registry and replaces it by version, so a delayed repeat cannot undo a later change.
Shard 1's leader walks each tree with four requests of 128 names in flight, and pauses for as long as they took. The dry run is the same walk from a mount.
The requests of `firn find` were not reused, because the action must run on the inode's shard next to its handles.

An earlier archive only moves the file to the head of the archive queue, which keeps the limit on queued actions. A later or forbidden one cannot be left to a walk, since the cluster's policy would be first.
So while such a class exists, the leader looks up the ancestors of the files that reach the head, and moves those that a class defers to queue 53. It keeps reading that queue, which costs no write until a file leaves its class.
A cursor in memory was rejected: after a failover, new files would wait behind all of scratch.

## What counts as a use

The atime misses `O_NOATIME`, mappings and all but one read a day, and `utimensat` sets it. So while an applied class releases or deletes, the shard records opens in the inode's use time, at a resolution of 1/32 of the shortest
period, between 0.5 s and 6 h. The open waits for that entry, because a failover would lose it. Once in each resolution the leader also records all files that are still open. This covers the whole file system, since a shard
cannot tell cheaply which files are in a class.

| Case | What protects the file |
| --- | --- |
| `cp -p`, tar, import, undelete, a rename or a link into the tree | Its ctime |
| A directory is moved in | Its `sharing_time`, which every move already sets. A move within the tree counts too, unless it keeps the parent |
| A class is applied, its period changes, or a nested class ends | An epoch in the registry. Opens before it may be unrecorded, so nothing expires for a whole period. That also gives time to notice a typing error |
| Several names | All must be in the tree. Expiring one changes the ctime, so `expiry_ctime` marks that as no use; otherwise 10 names would take 10 periods |

## Clocks

Stored times are wall times. Comparing them with the present would empty a tree after one step forward. A clock that only lags behind the wall clock was the first idea, but its lag would last forever, and catching up shortens the period.

Each shard instead counts *uptime*: monotonic time in which a leader knew all handles. It keeps a lower bound of the wall time for each uptime, in at most 32 segments. The cutoff is the bound of one period ago, so every use since has a
later time, whatever steps lay between. An outage adds no uptime. A restore or a rollback has lost uses, and drops the segments. A margin of four resolutions covers the unrecorded opens and the ticks.

## The final check

The inode's shard coordinates, unlike for an unlink. It takes intents on names that are on another shard, checks that no file is open, holds back opens, and proposes one entry. That entry checks the registry's version,
the times, the pins and the parents again, and removes the names by the ordinary steps, which give the change log and undelete their records. One file that is no longer due fails its batch until the next walk.

The ancestors are on other shards, so the transaction first takes the directory-move lock and reads them again. An exclusive lock would let a shard without a majority stop all moves. So the lock lists the ancestors, and after its exclusive 2 s only those cannot move.

## Limits

- Empty directories, symbolic links and files with over 32 names stay. A time in the future keeps a file until then.
- [Evidence for expiry](expiry-evidence.md) has the changes of 0.5.0.
- The ancestors are read for each page, so a chain of 3,000 directories with 300 due files delayed its tree by 71 s.
- A mount whose session has ended has no handles. Its open files expire one period after that.
- A failover of shard 1, or any change of the registry, starts the walks from their roots. A tree whose walk takes longer than the time between those is not finished. Four trees are walked at a time, so large ones delay the others.

## Results

`tests/unit/mover/expiry_model_test.cc` runs 40 workers, directory moves timed to meet expiries, crashes, partitions and clock steps in the simulator, and checks each deletion against true time. 150 seeds passed, and CI runs 12.
To see that it can fail, each protection was removed in turn:

| Without | Failing seeds of 12 |
| --- | --- |
| The directory-move lock | 2 |
| The check and the reservation of handles before the entry | 2 |
| The check in the entry | 10 |
| The records of files that stay open | 12 |
| The clock's segments | 3 of the 4 with steps |
| The time of a directory's move | 12 |

`bench/time_nightly_jobs.py` on 1 million imported files in 2,286 directories, on one machine of 32 cores with a load average of 100 to 460. So the wall times are upper bounds. The CPU time is that of the three metadata servers.

| Job | Runs | Wall time | CPU time |
| --- | --- | --- | --- |
| `find --unused-for`, printing all | 3 | 1.7 to 2.9 s | 2.4 to 3.3 s |
| `find --modified-within` | 3 | 0.5 to 0.8 s | 1.4 to 1.6 s |
| `find --volume` | 3 | 0.3 to 1.0 s | 1.3 to 1.7 s |
| `du` | 3 | 0.4 to 0.9 s | 1.5 to 1.8 s |
| One file's checksum | 3 | 0.04 s at most | 0.01 s at most |
| `class apply --dry-run`, printing all | 3 | 8.6 to 11.5 s | 9.6 to 10.3 s |
| Expiry of all, with a change log | 1 | 261 s | 299 s |
| `changelog read` of those deletions | 1 | 11.1 s | 6.5 s |

Expiry deleted 3,800 files a second, far fewer than the walk reads. The probable cause is that all batches below a tree's top level pass through the one directory-move lock, with a pause after each; that was not profiled.
A dry run costs 3 to 4 times the CPU time of `find`, and reads the ancestors again for each page with a due file. The main job beside a walk or an expiry was not timed.

The first version paused after each walk for as long as it had taken. The first walk passed 245,000 files just before they were due, spent 202 s on the others, and then left them for another 202 s. That pause now follows only a walk that has deleted nothing.

## An independent test

A tester that wrote none of this code read it, and then tried these cases on real mounts, with periods of 1 to 15 s. Clock steps and an upgrade from an older program were not tried.

| Case | Result |
| --- | --- |
| Executed, locked, open for appending, or reread from another mount's cache; also across a mount's restart | Kept |
| Open while its mount was paused for 38 s, all metadata nodes were paused, all were restarted beside the paused mount, or a backup was restored | Kept |
| Staged, pinned or flagged, also if empty, sparse or truncated | Kept. A staged file went within 1 s of the request's end |
| Linked into a split directory that has its own class | Kept |
| 25 directories moved into or within the tree | Their files went a whole period later |
| Held by `O_PATH`, or below a directory that was renamed within its parent | Deleted. The manual had promised otherwise, and was corrected |
| An exempt directory is removed and undeleted | It loses its class, and its files expire. Now in the manual |
| `unapply`, `set` or a nested `apply` during the expiry of 8,000 files | No deletion after the command returned. The dry runs had listed all 8,000 |
| Three killed and three paused leaders during expiries, opens and directory moves | No unexpected error, and no call took over 1.4 s. `fsck` passed and the usage was right |
| 40,000 files with `--no-archive` | Files outside, and those moved or linked out, were archived at most about 1 s late |
| A `--no-archive` tree fills the fast tier | All writes and restores fail at once with `ENOSPC`. The manual now asks for a quota |
| `--delete-unused-after 6M` | It meant six minutes, and is now refused |

It also found three faults of [resident quotas](quotas.md#limits-on-resident-bytes), and a fourth in the fix of the first. That fix gave large appends a higher limit, which the mount then used for writes into holes too.
Those were acknowledged, and failed only at `close`. The mount now keeps the lower limit for a sparse or released file.
