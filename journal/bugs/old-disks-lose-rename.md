# Old disks that lacked only a rename or a chmod served the old state

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** A rename and a `chmod 600` vanished without a halt when all metadata nodes started on snapshots.

**Cause.** Only entries that changed the header counted as changes of the history.

**Fix.** Each entry that writes an inode, a name, extended attributes or a quota counts.

`unwitnessed-changes.md` covers the changes that no storage node had seen yet.

**Cost.** Such entries also write the header. Not measured.

**Test.** `test_rollback_reconciliation.py::test_disks_that_lack_only_a_change_of_metadata_halt_the_shard`
