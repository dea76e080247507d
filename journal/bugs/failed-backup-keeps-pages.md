# After one `ENOSPC`, every later backup failed

**Found by** a model's test of leads from reading.

**How it showed.** A backup filled its disk, and later, small backups failed too.

**Cause.** Only a successful run removed the pages that no manifest names.

**Fix.** Each run removes them at its start as well.

**Cost.** One more listing of the pages.

**Test.** `test_restore_sequences.py::test_backup_removes_the_pages_of_a_run_that_filled_the_disk`
