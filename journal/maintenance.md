# Planned and long outages

## The problems

Three fault trials gave no wrong answer, but left the operator without a choice.

| Trial | What happened |
| --- | --- |
| One of three racks paused, on a tier that was 72% full | After `replacement_delay` the rack was rebuilt on the others. The capacity follows the placement, so the policy released a third of the resident data. |
| One of two archive nodes down | Writers got `ENOSPC` although 80 of 128 MiB had two archive copies. |
| A data node with read-only segments | It stayed active, and new chunks kept two copies. |

## Decisions

**All settings are in the cluster map.** The configuration file was the alternative, but a change there needs a rolling restart, which
is not safe during an outage. The fields need no feature level, because each program that has levels knows them.

**A window only keeps nodes from counting as dead.** I expected to need a second rule that freezes the capacity. It is computed from the
placement's shares and scaled up from the nodes that answer, so it does not change unless the placement does. Stopping all releases
during a window would fill the tier. The end is a wall time, so that it survives restarts; a wrong clock only moves a rebuild.
After the end, `replacement_delay` counts anew: otherwise `stop`, typed a second before the nodes have reported, would rebuild the rack.

**The limit is on what each node fetches.** A cluster-wide budget needs a coordinator, and a node can only divide it by guessing who
else rebuilds. A chunk's size is unknown before its fetch. Charging afterwards would let 32 concurrent repairs overshoot by 128 MiB, so
each reserves 4 MiB and returns the rest. A wiped node starts on the initial map, and in one test run fetched 44 chunks before it
learned of the limit, so it now asks for the latest map first. Checkpoints are not limited: they have their own pacing, and a slow one must start again.

**A degraded release is off by default.** It gains the space of every archived file during the outage. It costs the proof that the second copy still
exists: the absent node may have lost it, or may never return. It needs the other node's confirmation now, two copies that were read back
(so no import), and an absent node that has not been replaced. A node that answers, and lacks the copy, still refuses the release.

**A data disk that refuses writes counts as an outage** of the same length. The node measures it, so a new leader of the map does not
restart the time. A replaced node gets no more writes, and could neither recover nor be known to be still broken, so it writes a probe
segment every 2 s while it fails. A full disk does not count: replacing it would fill the next.
