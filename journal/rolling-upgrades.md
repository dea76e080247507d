# Rolling upgrades

## The problem

Each release so far needed a full stop. A trial of the upgrade from wire version 4 to 5 showed why: the two versions refuse
each other, so the first upgraded metadata node was isolated. It could not go back either, because a start rewrote the
version in `identity.toml`, and a leader stamped each log entry with `CommandVersion_MAX`. Three versions followed the
executable, and each alone ruled out a mixed cluster.

## One level, and a table

The cluster map has a feature level, and `common/versions.cc` has one row for each level with its wire, directory and
command version. A bit for each feature was the alternative. It allows 2^n combinations of which a test suite sees n, and
a release that only has to work with its predecessor does not need them.

The initial level is a key of the configuration, because version 0 of the map is computed from that file and never stored.
An absent key means 1, as it must for a file from 0.3.0. An edit of the key would raise the level without any check, so it
is part of the stamp and of the handshake's hash, like `shard_count`.

## Raising the level

| Option | Result |
| --- | --- |
| One map sets the level, after a look at the heartbeats | Rejected. A shard's leader can have that map before a follower does. The follower then stores an entry of the new level in a directory that the old program still opens. And a heartbeat counts for 5 s, in which its node may have gone back. |
| Stamp the directory when the first such entry arrives | Rejected. Each later kind of record, on data and archive nodes too, would need its own hook. |
| Two maps: require, and activate once all nodes have stored the first | Chosen. A node that fails in between delays the activation until it is back or removed. |

Two maps do not cover a node that returns on an old or empty disk, since it gets log entries before it stores a map. So
the hello carries the required level, and a node stamps its directory inside the handshake. That is one blocking `fsync` on
an event loop for each upgrade. A client's hello is not trusted with this.

The first design let a leader take the command version from its own map alone. After a failover to a node with an older
map, the version would fall again, and the state machine would meet new records under old rules. The shard's header
therefore keeps the highest version that it has applied. The same field lets a checkpoint and a backup be refused by a
program, or a cluster, that is too old. It is unset up to level 1's version, so old logs replay to the same bytes.

## Knowing the mounts

| Option | Result |
| --- | --- |
| Mounts send heartbeats to the map's leader | Rejected. It would be a second poll from each of thousands of mounts, all to one node. |
| The servers list their connections | Rejected. A hello has no name to show to the operator, and a paused mount loses its connections but still holds locks. |
| `OpenSession` carries the level, and the shard stores it | Chosen. It adds no request, and survives a failover. |

The first version recorded as its cost that a mount closes its sessions after a minute of idleness. That was a wrong guess
from the client's default, which the mount overrides. The mount that `finalize` did miss was one that nobody had used yet,
since sessions were opened on demand. A mount now opens that of the first shard at its start, which costs it one long poll.

A mount that is cut off until its sessions expire stays unknown. No server can tell it from a host that has crashed and will
never return, so waiting for it would make `finalize` need an override.

## The second executable

Levels 1 and 2 differ only in the number of voters, so a test between them would pass with all three versions still
following the executable. `firn-next` is therefore a *newer* program: `versions.cc` compiled with one more row that raises
each version. It costs one object and one link. The old program aborts at an entry of an unknown version, so the step back
in the test proves that the new one wrote none.

## Five voters

The Raft core, the planner's moves and `safe-to-stop` already counted majorities. The count became a field of the map. A
group grows by the move that a cluster of fewer than three nodes already used, and shrinks by a move without a target,
which drops first a voter that is not current. The first version of that hung in its test: two nodes had just been killed, their heartbeats still
counted, so the planner chose a live voter. My guess was that the Raft leader then waited forever, so the planner now
redirects such a removal to a silent voter. The test still hung, and the log showed worse: the leader also counted the two as
live for a moment, removed the live voter, and left the shard with two of four. It now counts only the voters that have
stored the entry with the goal's epoch. The simulator found that a node which held nothing yet could be
drained just after the change to five, which left each group with four voters. Invariant I3 needed no change: a restarted replica is confirmed by a
majority without it, which three of five still are while two are down.

## A moved node

The configuration's address took precedence over the map's, so a running mount never learned of a move. Preferring the map
breaks the opposite case: `firn cluster up` selects new ports in the file only. So `firn node add` marks the node as moved,
and callers alternate between both addresses after each failed attempt. Unmarked addresses of the map are never tried,
because by then they may belong to another program.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/upgrades.md) has the contract. These are the details behind it.

### After `finalize`

| An older program | Result |
| --- | --- |
| Starts on a data directory of the cluster | It exits with 1, names the level and writes nothing. |
| Starts as a mount, or on an empty or old directory | The same, if a metadata node answers within a second. Otherwise a server exits at its first contact with a node, and a mount logs the refusal. |
| Is still running | The nodes close its connections and refuse new ones. |
| Restores a backup with records of the new level | It refuses the backup. So does a new program, if the cluster is below that level. |

### How the level rises

1. The leader of the map collects a new heartbeat from each node, and the sessions of each shard. If all have the level,
   it commits a map that **requires** it.
2. Before a node stores that map, it writes the level to its `identity.toml` and stops accepting bytes from older
   programs. A node that has missed the map does the same during its first handshake with a node that has not.
3. Once all nodes have stored the map, the leader commits one that **activates** the level. Only then does a shard's
   leader give its log entries that level's command version, which the shard never lowers.

So no record of a level reaches a disk that an older program could open. The journal has
the alternatives.

### Adding a level

All versions are in `src/common/versions.h` and `versions.cc`. `command_rules.h` beside them names what each command version changes.

1. Add a row to `kReleasedLevels`, a constant that names the level, and a row to the table in `docs/operators/upgrades.md`.
2. If a logged command gets another effect, add a `CommandVersion` to that row and a rule to `command_rules.h`, and test
   the rule where the command is applied. The state machine must not read the map.
3. Before sending a new method or field that the receiver may not ignore, or writing a new record, check
   `GetFeatureLevel(map)`. Raise the row's directory version for a new record, and its wire version for a change of frames.
4. With each release, set `kLowestWireVersion` to the highest wire version of the previous one.

A change of any `Transfer` function, which lists the state that a mount hands over, needs a new handover version instead of a level.

`tests/system/test_upgrades.py` moves a loaded cluster between `firn` and `firn-next`, which is the same program with one
more level that raises every version. The simulator finalizes under faults.
