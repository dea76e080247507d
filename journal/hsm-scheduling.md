# Scheduling drives

2027-01-07. The problem: a volume holds files of every shard, each object has two copies, and a mount costs as much as
800 MiB of transfer. Each volume should be mounted once and read in offset order, with all drives busy.

**Where the scheduler lives.** Movers that choose for themselves would have to agree on who reads which copy, and on
whom a blocked reader preempts. A replicated scheduler would put a log entry on each assignment. It is soft state on the
leader of shard 1 instead: shards send their oldest demands as a complete report, and movers send their running
assignments with each poll, so a new scheduler needs no recovery code. A wrong decision costs only time, because actions
are claimed from their shards.

**Demand is grouped by the pair of volumes.** Totals for each single volume would make the two copies look like two
jobs, and both would be mounted. With pairs, a sweep of either copy serves the demand, and the second copy is mounted
only if enough transfer remains to pay for the mount.

**Claims follow a window, not a count.** Claiming each shard's next N restores takes files at the far end of the volume
from a shard that has none nearer. They would be held for the whole sweep, out of reach of a blocked reader and of a
second drive.

## Measurements

`restore_bench` on a local cluster with 8 drives, 2 s mounts and a full seek of 1 s. "Busy" is the share of drive time
spent mounting or transferring. Other jobs kept the load average at 50 to 150.

| Version | Files | Drive, volume | Restore | Mounts | Seeks | Busy |
| --- | --- | --- | --- | --- | --- | --- |
| first | 16,000 of 32 KiB | 4 MiB/s, 16 MiB | 26.0, 26.0 s | 32, 32 | 14.6, 11.9 s | 91% |
| bulk claims after the mount | the same | 8 MiB/s, 16 MiB | 16.1, 16.2 s | 30, 31 | 2.6, 1.1 s | 95%, 96% |
| the same | 64 of 8 MiB | 8 MiB/s, 32 MiB | 14.3, 14.3 s | 18, 16 | 1.0, 2.0 s | 87%, 84% |
| second copy only after 0.5 s | the same | the same | 12.4, 12.4, 12.2 s | 13, 13, 10 | 3, 3, 6 s | 91%, 91%, 86% |

The small files are on 32 volumes and the large ones on 16; from empty drives the limits at 8 MiB/s are 15.8 s and
12.0 s. Some volumes were still mounted from the previous step, which saves a mount and costs a rewind. The first two
rows differ in bandwidth, so compare only their seeks.

- **Claiming before the mount was a wrong guess.** It hides one round trip, but the requests of one command arrive over
  some hundred milliseconds. The sweep began in the middle of the volume and had to return.
- **Filling idle drives at once was another.** The first shard's report left drives idle, so they began to mount second
  copies. The next report preempted them 2 ms later, but a mount runs to its end. The simulator showed it as 14.0 s
  against 12.0 s.

## Bugs that tests found

- A mover spun at 100% CPU in the first run with 100,000 files. New requests put a shard's next offset below its
  buffered claims; the full buffer stopped the claims, and only a claim could move the frontier. The earlier simulator
  tests had queued everything at once. Now the shard at the frontier is always asked, and each round suspends.
- With 1% message loss, 4 of 10 seeds stalled for minutes. The archive client's timeout assumed a full window of large
  requests on a slow drive. It now follows the bytes in flight.

## A demo that restored at 41% of the limit

Its seed was not kept. The demo's 2,000 log-normal files lie on 4 pairs of volumes, and the limit assumes an even split
over 8 drives. Runs with fixed seeds, on a busy machine:

| Seed | Limit | Largest file, one drive | Largest volume, two drives | Duration | Share of the limit |
| --- | --- | --- | --- | --- | --- |
| 1 | 23.4 s | 6.2 s | 27.2 s | 39.3, 30.2 and 30.6 s | 60 to 77% |
| 3 | 23.0 s | 19.8 s | 35.8 s | 37.4 and 35.1 s | 64 to 66% |
| 211 | 23.9 s | 67.7 s | not recorded | 79.6 s | 30% |

So such shares come from the dataset. (The load deletes 3% of the files, which is how a run can beat its largest volume.)
The report now prints both times. The formula stays, since an archive that balanced its volumes could do better.

## The resulting rules in 0.4.0

The scheduler runs on the leader of shard 1 and has no durable state. Shards report totals for each user and volume (the oldest 32 for each
pair of nodes),
and movers long-poll it for assignments. An assignment is one drive and one volume to read, or one drive on each of
two nodes to archive one user's files of one shard. After a failover, the movers' polls tell the new scheduler what is
running. While shard 1 has no leader, running assignments go on and none starts.

A mover sweeps its volume once, in offset order. It claims from all shards one window (0.2 s of transfer) at a time,
and takes the restores of blocked readers first. It claims the others only once the volume is mounted. A reader
costs the sweep a seek away and one back, so after such a detour it collects further readers for 8 *S*, where *S* is the time
of a full seek. Archives are written directory by directory.

Restored chunks below 1 MiB wait up to 100 ms to share a sync on the data nodes, unless their claim has a blocked reader.

Work gets drives in this order, and preempts running work that is lower in it. *T* is the mount latency plus 0.5 s.

| | Work | |
| --- | --- | --- |
| 1 | a starved user | One whose restores have had no drive for 4 *T*, or whose archives have had none for 12 *T*. One assignment at a time has this priority, for 3 *T*, and the user who has waited longest is next. |
| 2 | blocked readers, within their share | A reader on a volume that is being read joins that sweep. |
| 3 | bulk restores, and the other blocked readers | First the volumes that have both, and a second drive for one that would otherwise end 2 *T* after its user's others. |
| 4 | archives | |
| 5 | a further drive for work that has one | The other copy's volume, if more than *T* of transfer remains and the requests are 0.5 s old. |

Within a priority, the user with the fewest drives goes first, and then the oldest request. A long sweep counts as
older by its transfer time, so that the drives finish together, and a mounted volume has a bonus. An idle scheduler collects
bulk requests for an eighth of a mount before it chooses. It preempts the oldest sweep, but spares one with large files. If a preempted
drive is not free after 2 *T*, it preempts another. An archive also gives way to a restore from the volume that it is appending to. A preempted mover returns its claims at once. It keeps those of blocked readers, as of their last renewal, and those on their fourth or
later attempt, so that a large file finishes. An archive node that does not answer for 2 s loses its work to the other. A restore that
was running before stays until its mover has received nothing for 3 s, because it may only have filled a narrow link.

### The readers' share

An assignment for blocked readers counts toward `reader_drive_percent` until it ends, or for 2 *T* + *S*. The share is at
least two of four or more drives. Users take turns, and each user's oldest reader is next. So a mounted volume is read for
long enough to pay for its mount, however many readers wait.

| A reader whose volume is | Waits for a drive at most |
| --- | --- |
| not mounted, as one of *n* readers of a user, on a share of *k* drives | *n* / *k* × (2 *T* + *S*) |
| being read | for the file in progress, and for up to 8 *S* if the sweep has just served another reader |

### Placement

Among the pairs of archive nodes in different failure domains, the scheduler takes one with space for the largest queued
file plus 1 GiB or, if there is none, the one with the most space. The copies of a drained node are also rebuilt in another
domain than their twins, and on a node with space, if there is one.

After a failed write, sync or read-back, a node is chosen only if no pair without it remains. That lasts 30 s, and doubles with each
relapse up to 10 minutes. `firn status` shows the node's `Write error` (`last_write_error` in JSON) until it has stored a copy again.
