# A shard that was added beside a dead node never served

**Found by** a model's independent test of the operator's tools.

**Symptom.** `firn shard add` within 5 s of a metadata node's death never returned. That node could not be drained, and backups and
quota reports failed, until `force-election`.

**Cause.** The node still counted as live and became a voter. Empty replicas are not current, so their election needs all voters, and
only a leader can replace one.

**Fix.** The map names one silent voter of a shard that has not opened as absent. A candidate with an empty log does not wait for it. The
shard opens once the other voters are current, which ends the exception for both, and the map then drops it.

Two simpler designs were rejected by reasoning. If any majority could elect while a node's map says that the shard has not opened, the
absent node with its old map and a wiped node would elect an empty log. New initial voters would give the replicas different
memberships at index 0 if the silent node was only cut off from the map's leader.

**Cost.** One field of the map. The shard opens about 5 s late.

**Tests.** `test_operator_procedures.py::test_shard_is_added_beside_dead_metadata_node`, and
`ReconfigurationTest.OnlyTheFirstElectionDoesWithoutAnAbsentVoter`.
