# Removals after a rollback or a restore bypassed the quarantine

**Found by** a model's independent test of the operator's tools.

**How it showed.** After the wrong snapshot or backup was chosen, returning to the right one gave `EIO` or `lost` for files
that no user had touched.

**Cause.** The wrong history issued ordinary purge records and removal events: for an archive attempt that it had as running,
for the intact chunks of a file with one missing chunk, and for the orphan of a `lost` file. Storage nodes obeyed them.

**Fix.** The rule is now on the storage nodes, so it covers every path. For `purge_delay` after a node sees a generation
rise, `Quarantine::SelectDeletable` keeps each item of an earlier generation, and nothing expires. A rollback now lifts log
indexes as a restore does, so that write epochs tell the generation.

**Cost.** During that time, deleting or releasing an earlier file frees no space. A node that first sees a shard with a
generation above 0 retains items for as long.

**Test.** `test_rollback_reconciliation.py::test_chunks_that_the_wrong_history_removes_survive_until_the_right_disks_return`,
`test_copy_of_an_archive_that_ran_during_the_snapshot_survives_until_the_right_disks_return`, and
`test_restore_sequences.py::test_restore_of_an_earlier_backup_destroys_nothing_of_the_later_one`
