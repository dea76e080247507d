# The right backup dropped what was archived of a deleted file under the wrong one

**Found by** a model's independent reading of the restore, and then shown on a cluster.

**Symptom.** The restore of an earlier backup brought a deleted file back, and a user rewrote and archived it. After the restore of the later backup it was
absent, no line of the report named it, and its copies went into quarantine.

**Cause.** A restore adopted only FIDs above the backup's last, since within one history a deleted file gets no further copy.

**Fix.** It also adopts a deleted file's copy of a later generation than the backup. The file gets a new FID and owns the object as an undeleted file does, so
the backup's own version can still be undeleted.

**Cost.** Such a file also returns if it was only archived again, without a change.

**Test.** `test_restore_sequences.py::test_file_that_the_right_backup_has_as_deleted_keeps_what_was_archived_under_the_wrong_one`
