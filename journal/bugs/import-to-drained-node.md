# An import could name a drained node

**Found by:** a model's independent test of leads from reading the code.

**How it showed:** The import and `node remove` both exited with 0, and reads of the files never returned.

**Cause:** Neither the importer nor the shard looked at the node's state, and the removal asks only the map. The scheduler waited
for a removed node like for a silent one.

**Fix:** The importer treats a node that takes no copies as a bad line. The shard's leader checks again, against a map that group
0 has confirmed within the last second; an evacuation waits 3 s before its scan. A restore whose copies are all on removed nodes
fails with `EIO`.

**Cost:** An import waits while group 0 has no leader.

**Test:** `test_imported_volumes.py::test_import_refuses_a_drained_node` and
`test_running_import_stops_at_a_node_that_has_been_drained`
