# A restore took old content that was archived again for the newest

**Found by** a model's independent test of the operator's tools.

**How it showed.** After backup 1 was restored by mistake and the policy archived a file, the restore of backup 2 reverted
that file to the content of backup 1.

**Cause.** Each copy of a later generation counted as newer content, because two histories count their own versions.

**Fix.** The first change of a file's content in a generation raises its stored `data_version` above those of all earlier
generations, so versions order contents across histories. The restore compares them, and chooses among several copies by
them. Copies that 0.2.0 wrote after a restore keep the old rule.

**Cost.** None measured.

**Test.** `test_restore_sequences.py::test_restore_of_an_earlier_backup_destroys_nothing_of_the_later_one` and
`test_restore_prefers_the_copy_with_the_latest_content_to_the_latest_copy`
