# Two restores at once lost names

**Found by** a model's independent test of the operator's tools.

**How it showed.** One run exited with 0 and reported files in `lost+found` that had no name.

**Cause.** The shards took commands from any run, so the second removed names that the first had added and then finished.

**Fix.** `Begin` stores a random run id, and commands with another id have no effect. A run changes names only after it has
taken over all shards.

**Cost.** None.

**Test.** `test_restore_sequences.py::test_overlapping_restores_leave_each_file_with_a_name`
