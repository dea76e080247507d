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

## The rules as of 0.4.0

The [operator's guide](../docs/operators/maintenance.md) has the contract. These are the details behind it.

### What happens by itself

| Event | Reaction |
| --- | --- |
| A node is silent, or all of a data node's disks refuse writes, for `replacement_delay` (10 min) outside its maintenance | What it held is rebuilt on the others, if enough live nodes of its role remain: 3 for data, 3 or 5 for metadata, 2 for the archive, where an outage must also leave two failure domains. If it returns, it takes its share again. The time counts anew when the map gets a new leader. |
| A metadata node is added or leaves | Replicas move until no move would even out two nodes' counts, at most two at a time to each node. Then the preferred leaders are spread evenly. |
| A metadata node fails, is slow, or stays overloaded | Other replicas take over its shards, chosen by their load. The shards return 30 s (`leader_balancing_delay`) after it has recovered. |
| A metadata node dies while a shard is added | After 5 s the shard's other two replicas elect a leader. |
| A data node is added or leaves | Its share of the chunks moves. |
| An archive node is added | It takes new copies, and has as many drives as the first archive node. Existing copies stay. Files that were archived while the cluster had one archive node get their second copy, and running archives start again. |
| A mover is drained | It returns its claims as for a preemption, and gets no further work. |
| An archive node leaves | The others rebuild its copies, from it or from the second copy. A drain that would leave one failure domain waits for an added node of another to start, until that node is drained or `replacement_delay` counts it as dead. If the leaving node is dead, archives wait too. |

Replicas of shards are counted, not weighed: their placement ignores the size and the load of shards, and the capacity of disks.

### Five voters

With five voters, any two metadata nodes can be down, restart or lose their disks at once, and no call fails. Each change is
then written to five disks and waits for three. It needs five metadata nodes and feature level 2.

| Cluster | How |
| --- | --- |
| New | `meta_replica_count = 5` in the configuration, or `firn cluster up --meta-replicas 5` |
| Running | `firn shard replicas 5`, or on one machine `firn cluster up --meta-replicas 5` again. The configuration stays as it is. |

A group gains one voter at a time, and only while all its voters are current, so it tolerates two failures only once the
command has returned. A drain is refused unless five active nodes remain. `firn shard replicas 3` goes back, and drops
the voters that are down first. A shard that is being added waits for four of its five voters, and the first start for all.

### Safe to stop

| Role | Condition, without the named nodes |
| --- | --- |
| `meta` | Each of their shards, and the map, has a majority of current voters. |
| `data` | The data nodes that are stopped, silent or repairing are one node, or all in one of at least three domains. |
| `archive` | At most one archive node is stopped, silent or repairing. With only two, archiving and release then wait. No named node has the only copy of a file that was imported, or archived on a single node. That refusal lasts until its next inventory comparison, which it repeats after a minute or ten times its duration. |
| `mover` | Always safe. Its work is assigned again. |
