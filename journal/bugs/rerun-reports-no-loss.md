# The rerun of a restore reported no loss

**Found by** a model's independent test of the operator's tools.

**How it showed.** After an interruption in the last step, the rerun replaced the report by one with "0 lost".

**Cause.** Finishing a shard deleted its findings, so the rerun skipped them all.

**Fix.** The findings, with their paths, and the totals stay until all shards serve. The report is printed from them. A rerun
at that stage repeats `unreadable` copies only as a count.

A rerun after the very end says that the restore is complete, and no longer advises removing the metadata.

**Cost.** One more log entry for each shard.

**Test.** `test_restore_sequences.py::test_restore_that_died_after_the_shards_finished_repeats_its_report`
