# Old disks that lacked only unwitnessed changes served without them

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** All metadata nodes started on snapshots that lacked a rename of the last second, or one made while all storage nodes were
down. The shard served the old name.

**Cause.** Only the storage nodes knew a shard's position, from a poll of 1 s.

| Option | Outcome |
| --- | --- |
| Each reply waits until a storage node has synced the position | Not built. A second sync in each call, and the loss of the storage nodes stops calls on names |
| Send the position to a storage node while the entry replicates | Wrong: the entry may never commit, and the shard would halt for it |
| Only the mount is a witness | Misses a mount that exits or dies with the metadata nodes |
| Only a storage node, without a sync and with a timeout | Misses their outage, and a power cut of the servers |
| The last two together (chosen) | |

**Fix.** `StorageWitness` ends one node's poll at each change, and delays the reply until that node's next poll carries the position. An intent
counts as a change, since a reply can precede its commit. `PositionReporter` holds a long poll with the mount's last position until a node has
synced it. A cold start gives mounts 1 s, and a later report still halts the shard.

**What remains, and why no fix exists.** A change is unnoticed if no storage node has its position and its mount has exited. Compare two runs that both
take snapshots of the metadata disks and stop all storage nodes. In the first a rename succeeds; then the mount and the metadata nodes die, and
the latter start on the snapshots. In the second they die before the rename is sent, and start on the same snapshots. Every server starts with the same bytes in both runs, so it
acts alike. The second run has lost nothing, and to the servers it is a power cut, after which the shard must serve without an operator (A4).
So the first run can be excluded only by refusing the rename. That would break another promise, that calls succeed on the side of a partition
that has the shard's majority, in every outage of the storage nodes and for the sake of three coincident faults. A file on the mount's host would
not help while that mount stays down.

A second model has checked this argument against the remaining options. Making movers or other mounts witnesses would pass the test, whose mover stays up, but
the same two runs exist with those processes stopped too. Halting until each stored session has reported would halt the second run, since a dead mount never
reports. A counter outside the data directory is rolled back with a snapshot of the machine.

**Cost.** One round trip to a storage node in each change, shared by concurrent ones, and two in a change across shards. 1 s at a cold start. One
call takes 0.2 s longer when the last storage node stops answering. Speed was not measured on an idle machine.

**Later the reply stopped waiting** (`../short-commit.md`). The wait was 164 us of each mutation, and 0.3 requests for each operation. The position now leaves
with the reply, or up to 10 ms later under load. That adds one case to the limit: the mount and all replicas fail within those 10 ms, and the replicas return on old disks.

**Tests.** `test_rollback_reconciliation.py::test_disks_that_lack_only_a_change_that_no_storage_node_has_seen_halt_the_shard`, and
`test_rollback_witnesses.py`, which also asserts the documented behaviour without a witness. `docs/guarantees.md` puts that case outside the fault model.
