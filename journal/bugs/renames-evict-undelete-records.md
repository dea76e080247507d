# One user's renames evicted the records of another's deleted tree

**Found by** an independent model-written test of limits.

**Symptom.** After 86,000 renames of directories with 96 KiB of extended attributes, another user's archived tree could not be undeleted. On nearly full metadata disks no deleted file could.

**Cause.** All users shared one queue for directories, renames and links, in which a record counts once for each KiB. A shortage of space stopped the records of all files.

**Fix.** [Each user has own queues](../deletion-queues.md), and a budget for archived files during a shortage.

**Cost.** Needs feature level 10. One more key for each removal of an unarchived file. The records of removed directories are bounded for each user, and no longer for the shard.

**Tests.** `UndeleteTest`: `FloodOfOneUserEvictsOnlyThatUsersRecords`, `EachUserKeepsTheGuaranteedRecordsBeyondTheTotal`, `RenamesEvictNoRecordOfARemovedDirectory` and `ArchivedFileKeepsItsRecordDuringAShortageOfSpace`.
