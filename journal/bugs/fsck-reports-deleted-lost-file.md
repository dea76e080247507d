# fsck kept failing after the deletion of a lost file

**Found by** a model's independent test of the operator's tools.

**Symptom.** A rollback left a `lost` file whose object named an archive node that had been removed since. After the file's deletion fsck failed for `purge_delay`.

**Cause.** fsck reports a missing copy only while a file names the object, but reported a location on a removed node without asking the shard.

**Fix.** For an object without any intact copy it asks the shard too. A deleted file's object that has a copy, and names a removed node, is still reported,
because a drain should have moved it.

**Cost.** One request for each such location.

**Test.** `test_absent_archive_nodes.py::test_fsck_passes_after_the_deletion_of_a_lost_file_that_names_a_removed_node`
