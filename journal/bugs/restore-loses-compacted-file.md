# A restore removed files that Firn had only compacted

**Found by** a model's independent test of backups.

**How it showed.** A log that was only appended to after a backup, or a file whose overwritten chunks were reclaimed just after it, was
`lost` in the restore and after `accept-history`. The second case came with the fix in `overwritten-bytes.md`.

**Cause.** Both copy a file's bytes into new chunks, and the data nodes delete the old ones, which the backup names.

| Option | Outcome |
| --- | --- |
| The shard keeps the chunks that its newest backup names | Not built. It protects one backup of seven and no disk snapshot, and a truncation just before a backup keeps any multiple of the counted bytes |
| Each copy lists the chunks that it came from | Not built. A log is compacted again and again, so the list must be transitive, and outgrows the data of small appends |
| Each copy says which versions of the file it holds (chosen) | Keeps no chunk, and needs no knowledge of backups |

**Fix.** The inode counts the latest versions that have only extended the file or filled holes. A copy chunk has a trailer with its ranges, the version and
that count, and its nonce is a hash of the trailer. For a file with lost chunks, the command lists the copy chunks on the data nodes,
and moves the lost extents into those whose interval of versions contains the backup's. The count starts again in a new generation,
since the skipped versions belong to other histories.

An independent test then lost a file that grew between the read and the commit of a reclamation, with a backup in between: the trailer had the
version of the read. A reclamation's trailer now also names the source chunks, which never change. A compaction commits only at the layout generation
that it has read, which a growth by `fallocate` now raises too (`test_backup_during_reclamation.py`).

The command now also asks the data nodes for the chunks, which the halted shard did before. So no shard waits for a data node, and the
simulator's check of the ranks has no exemption for `accept-history` any more.

**What remains.** A file that 0.2.0 has compacted since the backup is `lost`. `later-backup-loses-compacted-file.md` continues the count across
generations.

**Cost.** About 25 bytes in each copy chunk and at most 16 for each range, 30 for each source chunk, and 3 bytes or more in the inode of a resident file that was appended to.
Speed was not measured.

**Tests.** `test_restored_content.py`: `test_file_that_was_only_appended_to_is_as_in_the_backup` and
`test_file_that_was_overwritten_just_before_the_backup_is_as_in_the_backup`. `test_restored_copies.py` has earlier backups, a rollback, and
copies of other bytes.
