# A restore dropped undeleted files without a report

**Found by** independent model-written tests of the operator's tools.

**Symptom.** Files that were being undeleted during the backup were absent after its restore, with all later versions. So were files that had been undeleted while no archive node answered, or by 0.2.0.

**Cause.** The prepare of a cross-shard undelete takes a FID, so the backup's FID sequence covered it. The restore aborted the intent, and then took the FID for that of a deleted file.
In the other cases no archive node had a mark, yet `firn undelete` had exited with 0.

**Fix.** The restore records the FIDs of the undeletes that it aborts, and treats them as newer than the backup. `firn undelete` exits with 75 until an archive node has its marks, also when it is repeated.
Each catalog records since when it has kept marks. Unless all have done so since before the backup, the report names each file that stays deleted and has a copy.
That also covers the loss of all catalogs, which creating marks after an upgrade would not have.

**Cost.** The first part needs feature level 10. After the loss or addition of an archive node, or with a backup from before the upgrade, the report can have a line for each archived file that was deleted within `purge_delay`.

**Tests.** `UndeleteTest.RestoreAdoptsTheCopiesOfAFileWhoseUndeleteWasUndecidedInTheBackup`, `test_undelete_marks.py::test_undelete_succeeds_only_once_an_archive_node_has_recorded_it`, whose predecessor had asserted status 0, and
`test_site_loss.py::test_restore_names_the_files_whose_undelete_may_be_lost`.
