# A drain abandoned the quarantine

**Found by** a model's test of leads from reading.

**How it showed.** Within `purge_delay` of a rollback, the nodes with the only data of the lost history were drained and
removed, and the right disks then gave `EIO`.

**Cause.** No node takes over an item that no shard names, and the drain ended regardless.

**Fix.** While a node retains items after a restore or a rollback, its heartbeat says so, and the map keeps it as a source.
So its drain does not end, its removal is refused, and a second recovery still asks it. Holding a drain for any quarantine
was rejected, because each power cut leaves chunks there.

A model's later test ended such a drain by a change of the map's leader, which took an archive node without a heartbeat for one without
items. It now waits until the node has reported or counts as dead (`test_drain_during_retention.py`).

**Cost.** Such a drain takes until `purge_delay` has passed. See also `silent-node-ends-drain.md`.

**Test.** `test_rollback_reconciliation.py::test_drained_node_is_not_removed_while_it_has_the_data_of_the_lost_history`
