# A backup from after a restore lost a file that was only appended to

**Found by** a model's independent test of backups.

**How it showed.** A log from before a restore was backed up, appended to and compacted. The next restore reported it as `lost`.

**Cause.** A file's first change in a generation skips the versions of other histories, and the count of appends began again there. So no copy
chunk claimed the version before that gap, which is the one in every backup until the first append.

**Fix.** At the gap the inode keeps the range of versions that it had counted, and copy chunks carry those ranges. One wider range would be wrong,
since it would claim the appends of the lost history. This also covers a backup from before the first restore.

**Cost.** Up to 16 bytes for each of the last 16 restores, in the inode and the copy chunks of a resident file that has only been appended to
across them. The ranges rely on a version naming one content, which does not hold between two histories that a restore by 0.2.0 has separated.

**Test.** `test_backup_after_restore.py`
