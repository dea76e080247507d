# A leader without links to the archive stopped all restores

**Found by:** a model's independent test of the core.

**How it showed:** With only the links between shard 1's leader and the archive nodes cut, no restore started, and `firn status`
showed nothing.

**Cause:** The scheduler took its own failed probes for the nodes' death, and nothing moved the leadership.

**Fix:** Each metadata node probes the archive nodes. One that reaches fewer than a healthy peer is impaired, and leaves its
shards to the others.

**Rejected and left:** Taking the reachability from the movers would start restores, but leave the releases and purges of that
node's shards stopped.

**Cost:** Two probes a second from each metadata node to each archive node.

**Test:** `test_restore_progress.py::test_restore_while_the_scheduler_cannot_reach_the_archive`
