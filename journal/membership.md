# Changing the membership while the cluster is in use

## The problem

Placement was a pure function of the configuration file, and the data directories pinned that file. A cluster could not
grow, a dead node stayed a hole, and leaders piled up on the survivors of each failover.

## Who does the work

| Option | Why not, or why |
| --- | --- |
| A reconciler that calls shard leaders step by step (add learner, promote, remove) | A step from a deposed reconciler, or a delayed one, can arrive after its move was abandoned and promote a node that has deleted its replica. A compare-and-swap on the membership does not help: the abandoned move changed nothing. |
| Shard leaders act on their own copy of the map | A new leader with an older map undoes the last move. |
| The same, with an epoch that the shard's log records before the first step | Chosen. Goals are ordered by the log that they change, so a stale leader does nothing. |

So the leader of group 0 only edits the map, from heartbeats, by a pure function. It calls nobody and keeps no state,
and a crash anywhere resumes from the map. Nodes report to it instead of being polled, because one long poll then
carries liveness, progress and the new map, and no shard ever calls a data node or a mover.

Version 0 is computed from the configuration and never stored. A cluster that never changes commits no map, and a wiped
node needs nothing but its file. The map hangs on the `Network`, which needs the addresses anyway; a field of
`ClusterConfig` would have been shared by all simulated processes and hidden every stale-map fault.

## Empty replicas and former members

The election with all voters assumes that at most a minority has lost its disk. Moves create empty replicas on purpose.
Let C miss its own removal, while A leaves, deletes its replica and is later added again, and B is wiped: A, B and C are
all the voters that C knows, and they elect it with a log that lacks committed entries. The map therefore records a
committed position for each completed move, and no replica votes for a log that ends before it
(`EmptyReplicasDoNotElectAFormerMember`).

A target must have stored the map that names it before it can become a voter. Otherwise a restart, or an older map that
arrives late, would make it delete a replica that the group already counts. That is why a move has a separate first map.

## Chunks

| Option | Why not, or why |
| --- | --- |
| One node changes at a time, and writers use the old and the new replicas | A change cannot be redirected when its target dies halfway. |
| No fencing: data nodes take any write, and misplaced chunks migrate later | A writer that is two changes behind commits a chunk that no reader looks for. |
| A list of placements; readers try all; nodes refuse writes of an older placement | Chosen. |

A misplaced copy is deleted only when all three proper nodes confirm theirs under the same placement version. Without
the version, two nodes with different maps could each delete because of the other's copy. The existing inventory
comparison does all the copying.

## What the tests found

- Simulator: a leader was returned to its preferred node while a client's session was dead, and the new leader waited
  out that client's leases: a lookup took 2.6 s in a healthy cluster. Balancing now waits until every session polls.
- Simulator: draining an empty spare was allowed because it held nothing, which left an earlier drain without a target
  for ever.
- Simulator: a cluster that grew from one metadata node gave a group its second voter while the first was draining,
  and had no node left to replace it. A group now grows only when no voter is leaving.
- Simulator: a wiped archive node rebuilt a copy while another node took that copy over. Its late report added a third
  location, on a node that was then removed. A report now adds a location only to an inode that has fewer than two.
- A timer that polled the map made an idle client send messages. It now polls only while it is in use.
- `firn status` fetched the map before it asked the nodes, so a silent node cost two timeouts. Both now run together.

## Second reading of the simulator's changes

An independent review, by a model that wrote neither the cluster map nor these checks.

| Change | Was the old check wrong? | Verdict |
| --- | --- | --- |
| The rank check skips the map's methods | Yes: movers send heartbeats, and a metadata node may ask a data node for the map. | Accepted, but its stated reason, that no request waits for them, was false: a call to an unknown shard waits for `GetClusterMap`. No cycle can form, because that handler answers from memory and the call has a timeout of 1 s. The comment and the manual are corrected. The exemption covers all ids from 700 to 799, so a new method there is not checked. |
| Recovery waits for the replicas that the map names | Yes: the configuration lists removed nodes and lacks added ones. | Accepted, and stricter: a missing replica now fails, and so does a map without a leader. It ignores replicas that the map does not name, but the check after it requires that none remains. |

## Checkpoints of large shards

Two shards with 6 million files in all (320 MB a replica) moved to another node while `campaign` offered 1,000
operations/s through two mounts. The machine was shared and overloaded (load average 60 to 260 on 32 cores), so only
the contrast counts. The runs alternated.

| Pages | Move | Slowest call |
| --- | --- | --- |
| 256 KiB, read on the leader's event loop | 24, 24, 15 s | 20.9, 20.8, 10.7 s |
| 64 KiB, read ahead on a worker thread | 44, 47, 31 s | 0.9, 2.8, 0.2 s |

The guess had been that stop-and-wait leaves the loop idle half of the time, which is enough. But each request waited
for a page at each of its steps, and renames queue on one kernel lock, so they fell behind without bound. The two
changes were not measured apart. Not tried: sending table files and ingesting them, which would make the move several
times shorter, and needs a file interface in the key-value store and the simulator.

The leader used to keep 4 times `raft_retained_bytes` of log for a follower that catches up. A transfer of minutes
outlasts that under load and would repeat for ever, so a replica that joins or restarts now gets 32 times.
