# A restore deleted undeleted files again

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** A file that was undeleted after the backup was absent, was not named in the report, and was purged after
`purge_delay`.

**Cause.** An undelete changed no storage node.

**Fix.** The undelete of an archived file leaves a mark, which the leader sends to all archive nodes about 50 ms later. The
restore repeats each marked undelete that is newer than the backup from the backup's own deletion record, so the file also
keeps its ACL and extended attributes. Naming all deleted files in the report was rejected, because it tells nobody which
ones matter.

**Cost.** One more log entry for each batch of undeletes, and a small record on each archive node (see `undelete-marks.md`). A node
copies its peers' marks at its start and before their drains end, so they survive the replacement of one node after the other. They do not survive the
loss of all catalogs at once; the warning in the report covers that case.

**Test.** `test_restore_sequences.py::test_restore_repeats_the_undeletes_since_the_backup`, and `test_restore_without_records.py`
