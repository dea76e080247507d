# One file that did not fit failed the archives of others

**Found by:** a model's independent test of the archive tier.

**How it showed:** 20 small files failed with `ENOSPC` beside one that exceeded the archive's free space.

**Cause:** A refused write loses the whole batch, and the same batch formed four times.

**Fix:** A writer learns the node's available space with its drive. The mover fails a file that exceeds it before it sends a byte,
and ends the job after the files that it has claimed.

**Cost:** One more `statvfs` for each drive of an archive job.

**Test:** `test_archive_node_failures.py::test_file_that_does_not_fit_fails_no_other_archive`
