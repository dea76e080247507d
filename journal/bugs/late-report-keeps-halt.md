# A late report kept a restored shard halted

**Found by** a model's independent test of the operator's tools.

**How it showed.** The restore exited with 1, the shard stayed halted, and the rerun was refused.

**Cause.** A node's claim was judged before the restore began, and its conflict was applied after that.

**Fix.** A conflict of an earlier generation is ignored when it is applied, and a restore begins only after all storage nodes
have reported.

**Cost.** None.

**Test.** `test_restore_sequences.py::test_report_that_arrives_as_the_restore_begins_does_not_halt_the_shard`
