# A dead archive node's only copy made the drain of another node wait without an error

**Found by** a model's independent test.

**Symptom.** `firn node drain archive-3 --wait` never returned while `archive-0` was dead with the only copy of an imported file.

**Cause.** All leaving archive nodes become empty in one change of the map, but `--wait` looked only for the stranded objects
of the node that it drains.

**Fix.** It looks at every leaving node, exits with 1, and names the node and the files that block the drain.

**Cost.** None.

**Limit.** The drain itself still ends only once the dead node is back, or those files are purged.

**Test.** `test_drain_beside_stranded_copies.py::test_drain_ends_or_fails_beside_a_dead_node`
