# Deletions and renames filled nearly full metadata disks

**Found by** a model's independent review of durability, and another's test of what an ordinary user can exhaust.

**Symptom.** `firn rm -r` on metadata disks at their reserve took them to 0 bytes in 10 s, after which no change succeeded.
Renaming one directory with 95 KB of extended attributes in a loop did the same.

**Cause.** Both were exempt from the reserve, but write undelete records that are larger than what they remove. The records'
limits counted no bytes. Compactions took the rest, and then waited for space with their partial output on disk.

**Fix.** Renames of directories are refused with creates. A record counts once more for each KiB. The stores of a node share
an `SstFileManager`, which postpones a compaction whose input would take the space of the flushes. The reserve is that of the
storage nodes: an eighth of the disk, at most 1 GiB, instead of a tenth and 256 MiB. If the records use up three quarters of
it, removals wait and fail with `EAGAIN`, so that expiry and purges can still be logged. The first attempt wrote no records
during a shortage. An independent test showed that `firn undelete` then returned an older version of the file with exit
status 0, so it was undone.

**Cost.** The limit on removals was a bug, which the last section ends: a finite disk cannot both keep every record and accept every deletion, unless
a record is no larger than what it replaces.

**Tests.** `test_full_disks.py`, and
`test_undelete_boundaries.py::test_archived_file_returns_after_a_shortage_of_metadata_space`.

## A second look at the limit on removals

All on paper; none was built.

| Option | Outcome |
| --- | --- |
| Expire the oldest records early | Ends the undelete of archived files before `purge_delay`, just when a large mistaken removal has filled the disks. An error loses nothing |
| Let removals go on to 0 bytes | The state before the fix: nothing can be logged, not even expiry |
| Set aside a record's space at each create | Would work, if the space is allocated, because another program can fill the disk. A record holds the inode and the name twice, so a disk would hold far fewer files |

## The disks of followers

**Symptom.** After the fix above, a removal still left two of three disks with 0 bytes.

**Cause.** Only the leader's disk decided whether removals wait.

**Fix.** Each node reports in its probes whether it is down to a quarter of its reserve. Removals also wait if the voters that answer and
have more are no majority. A node of an earlier version reports nothing, and counts as having space.

**Cost.** Removals give `EAGAIN` earlier in that state, instead of when the followers' logs are full.

**What that left.** In four runs with 480 MiB usable and a reserve of 375 MiB, no majority filled, but one disk did in two runs, and only one
removal completed. A node with less free space than one compaction needs, about 45 MiB there, postpones all of them, so its flushes fill
it while its peers have 100 MiB free. It then needs added space. Returning the log's 80 MiB of segments might let it compact; that was not built.

## Gap markers

An `unlink` that fails is worse than one that cannot be undone: deleting is the remedy for a full disk. Writing no records had failed only because undelete could not tell that
some were missing.

| Option | Outcome |
| --- | --- |
| One marker for each shard | Not built. A record is on the shard of its inode, so only clocks order it against another shard's marker, and every undelete in the cluster would need `--fid` for `purge_delay` |
| Skip the records of directories too | Not built. A tree's root is removed last, so its recorded files would have no path |
| One marker for each directory and shard (chosen) | The log of the directory's shard orders it against that directory's records. Other directories are not affected |

**Fix.** A logged flag makes the shard skip the records of files. The leader sets it when creates are refused, any voter is down to half of its reserve, and the shard has 10,000
records; it clears it when creates are accepted again. The last link of a file whose other links have records keeps its record. The wait for space is deleted. The threshold rose from
a quarter, and counts every voter, so that no node gets too low for a compaction; those two changes were not measured separately.

**Result.** With 480 MiB usable and a reserve of 375 MiB, the removal of all files completed in four of four runs, and the fullest disk ended with 60, 112, 122 and 229 MiB free.

**Cost.** Files that are deleted in that state cannot be undeleted, although their copies stay for `purge_delay`. A removal of millions of empty directories can still fill the reserve.

**Tests.** `test_full_disks.py`: `test_removals_leave_a_gap_before_they_fill_the_disk_of_a_follower` and `test_unlink_works_after_undelete_records_have_used_up_the_reserve`.
