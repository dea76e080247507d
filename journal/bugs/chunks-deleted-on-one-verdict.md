# One diverged replica made the data nodes delete a live chunk

**Found by** a model's fault test, which removed one file's records from a stopped follower's store.

**Symptom.** Once that replica led, restarting the data nodes deleted all three copies of the file's chunk. Two of the three replicas still named it.

**Cause.** A verdict of garbage is derived from the absence of a record in the leader's store. Only the first inventory after a cold start quarantined such chunks.

| Option | Outcome |
| --- | --- |
| Quarantine every chunk without a removal event | Abandoned writes and cancelled restores, which are frequent, would hold their space for `purge_delay` |
| Log each verdict as a removal event | No gain: the event is derived from the same store |
| Ask a majority of the replicas | Not built. Followers serve no reads, and three stores can share a fault |
| Use the node's own evidence (chosen) | A node that has read every event since a write, and seen no addition, knows that the chunk was never committed |

**Fix.** `ShardFollower` keeps that knowledge in memory, for the chunks of writers only. A repaired copy lacks it, since its commit may be years old; otherwise a migration under a diverged leader
would delete all new copies. A verdict carries the shard's next event number and waits for those events, so it cannot overtake a commit. Every other unnamed chunk is quarantined, and the
quarantine is checked again under each new leader. Archive nodes already quarantined all unnamed copies.

**Cost.** These now keep their space for `purge_delay`: writes that are unfinished when a data node restarts, and removals that it has missed beyond the event log. Storing the knowledge would
avoid the first, for two more index writes for each chunk. A replica that is diverged and leads for all of `purge_delay` still destroys the chunk; replicas are not compared.

**Tests.** `DivergedLeaderTest` in `tests/unit/data/chunk_repair_test.cc`.
