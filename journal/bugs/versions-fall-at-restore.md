# A restore lowered the versions of files

**Found by** a model's independent test of the operator's tools.

**How it showed.** A mount that stayed up returned the lost history's bytes, or a read never returned.

**Cause.** `data_version` fell to its value in the backup. The mount took an equal number for equal content, and a lower one
for an overtaken reply.

**Fix.** `ShardState` adds the generation to the high bits of the versions when it loads an inode from before the generation,
and removes it when it stores one. Rewriting all inodes during the restore was rejected for its cost, and a reset in the
mount because every comparison there would need it.

**Cost.** None measured. Stored inodes keep their size.

**Test.** `test_restore_sequences.py::test_mount_that_stays_up_reads_the_restored_content_and_later_changes`
