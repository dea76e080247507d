# The drain of a dead node with an only copy never ended

**Found by** a model's independent test of the operator's tools.

**Symptom.** `firn node drain --wait` waited for ever, and nothing named the files that it waited for.

**Cause.** The evacuation repeated its passes and reported only their success.

**Fix.** Each pass counts the objects whose locations are all on silent leaving nodes, or that the repairer has found lost, and keeps ten
FIDs. `--wait` exits with 1 and prints them after three checks in a row, 2 s apart. The drain itself stays in progress, because ending it
would let the operator remove the only copy.

A later test found the same for a data node with a chunk that has no intact replica. There `--wait` fails once nothing else is being
copied, and `firn fsck` names the files.

**Cost.** One status request to each leaving node in each pass.

**Test.** `test_imported_volumes.py::test_drain_of_a_dead_node_with_an_only_copy_fails`, and
`test_command_outcomes.py::test_drain_of_a_data_node_with_a_lost_chunk_returns`.
