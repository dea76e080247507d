# A running mount never reaches a node's new address (open)

**Found by** a model's independent test of the operator's commands.

**Cause.** `NetworkContext::LookUpNode` prefers the address in the configuration that the process read at its start.

**Failed attempt.** Preferring the map's address once the process has seen it change did not make the test pass. Why was not established; an idle mount may never fetch the new map.

**Test.** `test_mount_reaches_a_node_at_its_new_address`, an expected failure.
