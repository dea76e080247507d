# Slow and half-connected data nodes, archive nodes and movers

2027-01-08. Only metadata nodes judged their own speed ([slow-nodes.md](slow-nodes.md)). The scheduler gave half of all restores to an archive
node or a mover for as long as it answered at all. A mover that was cut off from an archive node was worse than that: its jobs failed
quickly, so it was always the least busy one, and got them again. [docs/design/restores.md](../docs/design/restores.md#scheduling) describes the result.

## Archive nodes and movers

| Option | Verdict |
| --- | --- |
| The scheduler probes archive nodes and movers | It does not see the links between them, nor those to the data nodes. Not built. |
| Compare the throughput of jobs | It depends on file sizes, seeks and mounts, and says nothing before a job has been slow. Not built. |
| Movers report failed jobs | Covers cut links only. Not built. |
| Each mover probes the links that its transfers use, and the scheduler compares the routes | Chosen. A slow archive node, a slow mover and a cut link are one case. |

**Round trips under 40 ms count as none.** A healthy link queues behind its own transfers. With the 5 ms margin of the metadata nodes, a
mover with one large job would look slow beside an idle one, and the job would move back and forth. Above 40 ms that can still happen. The hold
time then doubles with each move, so the job finishes.

**Ending the assignment was not enough.** A job ends once its volume has been read, and up to 128 MiB of writes go on without it.
They keep their claims for 20 s, against the 6 s after which a dead mover's expire. So the scheduler tells a mover that it is slow, and that mover gives them up.

**A link that is only narrow looks healthy without traffic.** Such a node is tried again after each hold time, which costs its
share of the work about 5 s. Padded probes would not help against a token bucket.

## Data nodes

Readers hedged after 30 ms and writers stopped waiting after 50 ms, which handled 200 ms of delay and 10% loss. A node that stays just under
these limits was never suspected: at 2 Mbit/s, a read of 4 KiB takes 16 ms. Now three answers in a row that take four times as long as another node's also make it a suspect.

The first version counted reads and writes together, and changed nothing at 2 Mbit/s: the node's short acknowledgements of writes reset the count.

## Results

In virtual time (`mover_test --gtest_filter='*Slow*:*HalfConnected*'`). Seconds to restore 200 files of 256 KiB, with the fault from the first second on:

| Node | Cut off | 200 ms late | 2 Mbit/s | 10% loss | Cut off from one archive node | From the data nodes |
| --- | --- | --- | --- | --- | --- | --- |
| Data | 18.5 | 18.5 | 18.5 | 18.5 | | |
| Archive | 33.4 | 31.2 | 33.3 | 29.0 | | |
| Mover | 19.0 | 19.9 | 20.3 | 19.4 | 20.7 | 20.3 |

A slow mover costs up to 1.7 s more than a silent one, once, because slowness must last for 4 s. The old scheduler was not measured.

2,000 writes and reads of 4 KiB, one at a time, take 6.5 s with a data node cut off, and 6.6 to 6.7 s with each kind of slowness. With the
first version of the rule they took 18.5 s at 2 Mbit/s.

### On separate machines

Restores of 40,000 files on the small cluster of [scale-measurements.md](scale-measurements.md), one run each. No call failed, and every restored byte was verified.
**The comparison is weak.** I had expected each restore to take 12 s, but the volumes' length makes it 53 s. So consecutive restores overlapped, each met
up to three faults, and a fault lasted only 14 s on a data node, 25 s on a mover and 32 s on an archive node. Seconds for the restore that began 3 s before the fault, and
until the scheduler logged a slow route:

| Node | Cut off | 200 ms late | 2 Mbit/s | 10% loss |
| --- | --- | --- | --- | --- |
| Data | 53 | 53 | 55 | 55 |
| Mover | 58 | 61; 5 | 55; 20 | 64; 9 and 16 for its two routes |
| Archive | 90 | 88; 5 | 87; 5 | 71; 7 |

Why the narrow mover took 20 s to be noticed is not known. The scheduler had just moved to another node.

## The resulting thresholds in 0.4.0

A *route* leads from an archive node through a mover to the data nodes. Each mover probes each archive node, and the replicas of a
random chunk, up to ten times a second. A round trip under 40 ms counts as no delay, and no answer as 250 ms. A route is slow once the
mean of its last 30 samples has been over four times that of the best route, plus 10 ms, for 4 s.

| Case | Effect |
| --- | --- |
| A route becomes slow | Its assignments are aborted. New ones go to another mover, if that has a fast route. |
| All routes of an archive node are slow | Restores read the other copy, if its node is reachable and not slow. New copies go to other nodes, if two remain. |
| A read, write or sync of an archive node's disk has not returned for 10 s | Its assignments are aborted, and it counts as slow (`slow_disk`) until that call returns. |
| All routes of a mover are slow | It also gives up the restores that it has read and not yet stored. |
| All routes are equally slow | None |

A route is used again after 10 s without delay. Each relapse doubles that time, up to 10 minutes. `firn status` names a
slow node.
