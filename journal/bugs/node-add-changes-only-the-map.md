# `node add` changed the cluster map and not the configuration file

**Found by** a model's independent test of the operator's tools.

**Symptom.** `firn node add ca` exited with 2 and left the node in the map. Adding an existing name with another address
succeeded, and left the file with the address on which the node listens.

**Cause.** Both cases were noticed only after the change of the map, or not at all.

**Fix.** Both are refused first. It costs nothing.

**Test.** `test_node_add_keeps_map_and_configuration_consistent` in `test_operator_procedures.py`.
