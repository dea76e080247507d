# A node with a corrupt store aborted at each start

**Found by** a model's independent test of disk faults.

**Symptom.** After one flipped bit in a table file, a node aborted at each start until an operator emptied its disk.

**Cause.** A failed read of a store aborts, so that it never passes for an absent record. Nothing told the next process.

**Fix.** The abort leaves a marker in the store, and the next start replaces a marked store with an empty one. So does a start that cannot
open the store for corruption, or that finds a wrong checksum in one of up to 32 MiB. What follows existed already: the rebuild of a removed
index or catalog, and the catch-up of a replica with an old disk, which counts toward no quorum meanwhile. The only replica of a shard, and a
former replica, keep their stores. An I/O error marks nothing.

| Rejected on paper | Why |
| --- | --- |
| Verify every store at each start | A restart would read the whole disk |
| Verify a marked store before it is replaced | If the verification missed what a read had found, the node would abort for ever |
| Delete the store | Several replicas may be corrupt. It is renamed, unless the rebuild needs its space |

**Cost.** A start reads up to 32 MiB for each store. Corruption in a larger store still costs one abort. A rebuilt catalog has no tombstones.

**Tests.** `test_corrupt_store_recovery.py`, and the end of `test_corrupt_stores.py::test_backup_from_corrupt_leader_is_complete`.
