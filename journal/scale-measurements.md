# 1.5 billion files, failovers and slow nodes on many machines

The complete figures of 0.2.0 that [docs/scale.md](../docs/scale.md) sums up. [scale.md](scale.md) has what they changed.

## Setup

Virtual machines with AMD EPYC processors and 4 GiB for each core. Processors differ between machines, and their hosts took
up to 60% of the time of single ones, which sets every p99 below. Each figure is from one run unless it says otherwise.

| | Mounts and library clients | Large cluster | Small cluster |
| --- | --- | --- | --- |
| Version | 0.4.0 | 0.2.0 | 0.2.0 |
| Files | 340,000; 1 million | 1.5 billion | 16 million |
| Metadata nodes; their cores; shards | 12 or 24; 4; one for each node | 24; 8; 48 | 6; 8; 12 |
| `store_memory_limit` | 1 GiB | 4 GiB | 1 GiB |
| Client machines; their cores | 24; 4 or 8 | 24; 8 | 4 or 8; 8 |

Further machines run 3 data nodes, 2 movers and 2 archive nodes. All clusters have `wal_segment_size = "32MiB"`, `wal_segment_limit = 24` and
`raft_retained_bytes = "64MiB"`.

Each machine's traffic passes through one user-space thread, which makes a round trip take 2 to 5 ms and saturates near 80,000 packets a second.
A rate counts as *held* if no arrival is dropped, no call fails and p99 is under 250 ms.

## The namespace

The large cluster's namespace has CMIP-style paths of 8 components, 500 files a directory, log-normal sizes, distinct checksums and two locations a file.
**All files are on [synthetic volumes](site-objects.md#synthetic-volumes).** Their metadata, restores and resident data are real. Only
restored copies enter the archive's catalog, which has therefore not been measured at this size.

```sh
tree="--files 1501000000 --large-directory 10000000 --small-files 12000000 --mean-size 20170000"
client_load manifest $tree --archive archive-0 archive-1 --end 1491000000 --parts 48 --part $N |
  firn import --config firn.toml -      # and 24 more with --begin 1491000000 --parts 24, and --jobs 1
```

| | |
| --- | --- |
| Content | 1.5 billion files and 3.4 million directories; 10 million files in one directory |
| Import, run on the metadata nodes | 778 s, or 1.9 million files a second. The large directory took 259 s beside it. |
| Disk | 56.5 bytes a file on each replica, and about 1 GiB of log on each node |
| Memory of a metadata server | At most 3.5 GiB resident |
| Copy of a replica with 31 million files, under load | About 5 minutes |

## Failover

Library clients and 50 mounts run the main job for 80 s at 80% of the held rate. After 15 s, the leader of the busiest directory's shard and a mover are cut
off and lose power. A metadata node is added 7 s later, and the two restart after 25 s. The runs of each cluster are consecutive.

| Cluster | Offered a second | Failed calls | Slowest call on a mount | Slowest library operation | Most descriptors of a server |
| --- | --- | --- | --- | --- | --- |
| Large | 40,000 | 0 | 4.8 s | 4.6 s | 4,861 |
| | 40,000 | 0 | 4.7 s | 4.7 s | 4,854 |
| | 40,000 | 0 | 2.7 s | 2.7 s | 4,917 |
| Small, which held 40,000 | 32,000 | 0 | 2.9 s | 3.1 s | 3,589 |
| | 32,000 | 0 | 2.8 s | 2.6 s | 3,657 |
| | 32,000 | 0 | 4.4 s | 3.3 s | 3,659 |

The shard answers again after about 2 s: up to 0.8 s for the election and the choice of a [successor](membership.md#what-happens-by-itself),
and 1 s of [grace period](../docs/design/locking.md). The rest is the time that the successor needs for the backlog, so it grows quickly
near the held rate: at 48,000 a second the large cluster's slowest operation took 7.9 s. At 36,000 a second, the small cluster's
successor was on a slower host than the leader and never caught up: no call failed, but the slowest took 17.6 s.
On the large cluster the generators dropped up to 0.5% of a run's arrivals, at 8 calls in flight for each client; on the small one, none.
The large cluster's disks kept their unsynced writes, and it kept the nodes that earlier runs had added.

## Slow nodes and clients

The main job on the small cluster at 22,000 operations a second. Each fault lasts 30 s, and the last one 60 s. The slow client
is a further machine with a mount and a library client in the busiest directories. No call failed, and no arrival was dropped.

| Fault | Lowest rate in one second | Slowest library operation |
| --- | --- | --- |
| A metadata node sends 50 ms late | 93% | 1.2 s |
| It sends 200 ms late | 87% | 2.9 s |
| It has 2 Mbit/s | 84% | 3.0 s |
| It loses 10% of its packets | 85% | 2.0 s |
| It runs 10% of the time | 84% | 6.1 s |
| It is cut off from the clients | 72% | 2.3 s |
| A client sends 500 ms late | 93% | 1.6 s |
| A client loses 30% of its packets | 96% | 1.4 s |
| A metadata node is cut off from the movers and data nodes. The restore takes no longer. | 98% | 1.3 s |

The full rate is back within 7 s. The slowest call on a mount, over all faults, took 7.0 s.

Data nodes, archive nodes and movers were slowed during restores of 40,000 files, which take 53 s. Each fault lasted 14 to 32 s, and
consecutive restores overlapped. No call failed. [Slow routes](../docs/design/restores.md) were noticed after 5 to 20 s.

| Seconds for the restore | Cut off | Sends 200 ms late | Has 2 Mbit/s | Loses 10% |
| --- | --- | --- | --- | --- |
| A data node | 53 | 53 | 55 | 55 |
| A mover | 58 | 61 | 55 | 64 |
| An archive node | 90 | 88 | 87 | 71 |

## Limits

| Limit | Effect |
| --- | --- |
| A [split directory](../docs/design/architecture.md#split-directories) spreads only its new names | A directory whose existing files are hot is still one thread. |
| Imported directories are placed by a hash | 1,000 even directories load the busiest of 48 shards about 1.5 times as much as the mean. |
| A successor must carry a failed leader's shard beside its own | If both followers are slower than the leader, the shard can pass between them, at about 1 s each time. |
| Hundreds of clients behind one saturated link | They wait longer instead of repeating requests, but calls fail if the link drops many packets: with half of the bandwidth that it needed for 30 s, one machine completed half of its operations, about 1,100 calls failed, and one took 26 s. Other clients are not affected. |
| A replica that misses more than its leader's retained log | It is copied whole. |
| `firn fsck` reads the shards in parallel, but on one thread of one mount | It takes 33 s for each million files of a shard, and has not been run above 100 million files. |

## Sizing

| Resource | Rule | For 1.5 billion files and 3,000 clients |
| --- | --- | --- |
| Shards | About 30 million files each, so that a replica is copied in minutes | 48 |
| Metadata disk | 57 bytes a released file, three replicas, and twice that for compaction. Resident files take more. | 520 GB of SSD in all |
| Metadata nodes | 8 cores and 10,000 operations a second each, on a network like this one. Any follower of the busiest shard needs the capacity to lead it too, so use equal machines and stay under 80% of the held rate. One shard served 6,400 to 10,000 requests a second, by host. | 24 were measured. Fewer hold nearly the same uneven traffic, but fail over more slowly. |
| Memory | `store_memory_limit`, plus about 1.5 GiB. The rest of the machine caches the stores' files. | 8 GiB a server |
| Open files of a metadata server | One for each client; for each replica, 2,048 for its store and two for each event loop of another node that it exchanges requests with. Keep the sum within seven eighths of the limit. | A hard limit of 32,768 |
| `meta_thread_count` | Leave it at 0, which gives each shard its own event loop. | 0 |
| `raft_retained_bytes` | The log of the longest outage that should not cause a copy | 64 MiB covered 25 s of the busiest shard |

## Extrapolation, not measured

For 10 billion files and 10,000 clients, by proportion from the figures above:

| | Estimate |
| --- | --- |
| Metadata | 1.7 TB over three replicas; 100 shards of 100 million files; 16 minutes to copy a replica |
| Import | 1.5 hours on 24 nodes, if compaction does not get slower with larger shards |
| Memory of a server | Unchanged but for its connections, since the stores' indexes and filters live in the bounded cache |
| Polls without news, if every client uses every shard | 200,000 a second, or 4,000 on each of 50 nodes. A mount keeps each session that it has used. |
| 1 million operations a second | 80 to 100 nodes with even directories on this network |
| One [inventory comparison](../docs/design/storage.md#inventories) of an archive node | 2.4 million digests, which take 49 s at 50,000 a second; 8 minutes if only every tenth FID is an archived file. Each range that differs adds up to 0.16 s |
