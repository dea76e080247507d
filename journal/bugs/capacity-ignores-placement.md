# The capacity counted drained nodes, and ignored failure domains

**Found by** a model's independent test of the operator's tools.

**Symptom.** With a drained data node that still ran, or with domains of one, one and two nodes, the disks filled below the high watermark. Writers got
`ENOSPC`, and nothing was released.

**Cause.** The capacity assumed that all nodes which are not removed get equal shares of the chunks.

**Fix.** `ComputeChunkShares` gives each node's share in the newest placement. The capacity is the lowest quotient of a disk and its share. A mount's estimate
of the available space is limited by the second lowest, because a write needs two replicas.

**Cost.** Where nodes share domains, movers and mounts place 4,096 groups after each change of the map.

**Tests.** `test_membership_transitions.py`
