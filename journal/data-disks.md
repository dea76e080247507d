# Many disks in one data node, and placement by capacity

## The problem

A data node was one directory, and rendezvous hashing gave every node the same share.

| Trial | Result |
| --- | --- |
| Three servers of 60 disks | 180 processes and certificates, and 1,332 sockets in one mount |
| A node of 128 MiB beside three of 512 MiB | The capacity fell to a third, and over half of the files were released |
| 200 equal nodes | The fullest had 1.32 times the mean |

## Are disks in the cluster map?

Only the last option was built. The others were rejected on these arguments.

| Option | Why not, or why |
| --- | --- |
| Each disk is a placement target, as in Ceph | 5,000 disks need over 65,536 groups, so the group of every stored chunk changes. Each disk event is a new map for 3,000 clients. Each request names a disk. It does rebuild a disk through all nodes' links. |
| The node chooses the disk, and each disk has its own index | RocksDB is read on the event loop and aborts on an error, so one hanging or failing disk would stop all 60. A read would ask 60 indexes. And a deletion must not be durable before the history position that allowed it, which is free only within one store. |
| The node chooses, with one index in the data directory | Chosen. The high 16 bits of a segment's id name the disk, and 0 is the data directory, so old indexes are valid as they are. No request changed. |

The one index also says exactly what a failed disk had. So its repair scans the local index, not the shards, and a read of such a
chunk gives an I/O error instead of "not found". The price is an SSD for each server, and reading all disks if it is lost.

## From groups to nodes

The plan had been 65,536 groups with weighted rendezvous hashing. By arithmetic that misses the goal: 1,000 nodes would have 197 groups each, with a
standard deviation of 7%, and small nodes fewer. Taking the top three of a weighted draw also gives large nodes less than their share.

An explicit table has no variance. Giving each replica to the node that is emptiest afterwards leaves the fullest about half a group above its
share, so 4,096 groups suffice, and no stored chunk changes its group. The first table starts from the hashed placement.

| Disks of 4 to 22 TB, 10 racks | Nodes | Fullest by hashing | By the table | Map | One plan | Replicas moved for added capacity; its share |
| --- | --- | --- | --- | --- | --- | --- |
| 1,020 | 17 | 3.63 | 1.001 | 13,195 B | 2.3 ms | 78; 84.8 |
| 1,000 | 200 | 4.03 | 1.007 | 27,091 B | 3.9 ms | 21; 21.4 |
| 1,000 | 1,000 | 7.16 | 1.033 | 77,328 B | 10.3 ms | 23; 23.0 |
| 5,040 | 84 | 4.09 | 1.004 | 16,727 B | 3.2 ms | 17; 17.5 |
| 5,000 | 500 | 5.18 | 1.017 | 48,316 B | 6.0 ms | 4; 4.5 |

The times are CPU time of one run on a busy machine. The table takes 12 to 24 KB, and the rest is the list of nodes. An earlier placement is
stored as its difference from the next, because several can be pending. Up to 16 equal nodes keep hashing until something changes, so a
new cluster still commits no map.

Not done: the table could let a failed disk's groups go to other nodes at once. They would be the node's groups, not the disk's, so the
node would still have to fetch most of what it lost.

## What a disk is

| Option | Why not, or why |
| --- | --- |
| A marker file, checked every second | In between, the node would write segments into a bare mount point, or over the equally numbered ones of a disk that was swapped in. |
| An open descriptor of the directory | It keeps the operator from unmounting a dead disk. |
| A top directory whose name has the cluster, the node and a random id | Chosen. No path of this disk exists on any other, so the wrong disk cannot be written. "No such file" counts only if that directory can be listed. |

A path is formatted only if the index has never seen it. A removed disk therefore keeps a record, and a disk that moves leaves one behind.
My first version formatted a bare mount point whenever the index was lost too. A start now attaches first, and formats nothing if it has
found chunks on a disk that the index did not know.

I had meant to detect an old disk by a generation number. It is not needed: the index has each chunk's file, size and checksums, so what
is missing is found like any damage. The reverse case, files that the index has forgotten, would have leaked. They are replayed, and so quarantined.

**Hangs.** The timeout counts ticks of the event loop, not time, or a paused process would fail all its disks. It counts only while
an operation runs, or a long queue on a healthy disk would. A disk is attached again only once its abandoned operations have returned.

**Capacity.** The planner and the tiering policy both read a node's capacity, and the policy is faster. Half of a node's
capacity under its old share would halve the tier for a second, and release files. So the policy sees a loss 10 s later than the planner.

## What the tests found

- 60 unequal disks, 9% full: the fullest had 1.18 times the mean when a write went to the disk that was emptiest before it. The
  choice now counts the write itself, as the table does.
- By review: a disk that takes writes and fails all reads was never reported, and got the repairs of its own chunks. A bad chunk now
  starts a probe that is read back, which tells such a disk from one with a bad sector.
- The system test first waited 90 s for a hang that never came. After a few large chunks, a disk gets no small ones until the others have caught up.

## What a second reading found

Each has a test.

| Fault | Cause | Fix |
| --- | --- | --- |
| A disk that failed, returned and failed again during a drain was not repaired until the next inventory, and the node reported nothing to repair. | The loop that forgets a recovered disk also ran the passes, which take hours. | A task of its own watches the disks. |
| Readable chunks on a disk that refuses writes were denied to a restore of the metadata, and stayed there if no other node supplied them. | "Not intact" meant both "needs a repair" and "absent". | Their presence is unknown, and a repair falls back to the node's own copy. The network stays first, because a failing disk is slow. |
| After a crash during the rebuild of a lost index, or if only the data directory had chunks, a bare mount point was formatted. | The loss was inferred after the replay, from this start's disks alone. | The missing disks are recorded before the first replayed chunk. `remove` needs `--force` for them. |
| Directories on one file system multiplied the capacity, the node's weight and `df`. | Each added its `statvfs`. | A device and quota project count once. The project's id is untested. Datasets of one ZFS pool have different devices, and still add up. |
| Eight paths of one directory became six disks, of which a rebuild would have found one. | All were listed as empty before the first was formatted. | A format claims the directory's inode, and lists it again. |
| Each restart gave a dead disk its weight back for `replacement_delay`, so chunks moved to the node and away again. | The outage's start is not stored. | The stored weight of an overdue disk is 0. |
| After a power loss in a new node's first second, the chunks that it had fetched missed their removals, and stayed in quarantine. 1 of 120 seeds of `ChunkFaultTest` showed it. | The position in the event log was synced a second after the first repairs. | It is synced before them. |
| `drain --wait` never ended on a lost chunk, and `add` and `remove` dropped the comments inside `disks`. | | An error that names `firn fsck`; an edit of the one element. |

Two limits are inherent. A node whose index is lost while no disk is mounted cannot be told from a replaced server, which must start without an operator. And a small
second or third failure domain must take a replica of every chunk: the alternative is to keep all replicas in fewer domains, without telling the operator.

## With real processes

One run with three nodes of 60 directories each:

| | |
| --- | --- |
| Sockets of a mount after writing 512 MiB | 30; 180 processes had taken 1,332 for 1 GiB |
| A node's threads | 179 in the first 10 s, when it lists all disks at once; then 28, and 31 after that write |
| An idle node | 47 MB resident, and 2.4% of a core |
| `fsfreeze` of an ext4 loop image | Failed and repaired within 28 s; active again, and empty, 6 s after the thaw |
| A node of 128 MiB added to three of 512 MiB, in another run | The capacity rose from 448 to 485 MiB, and no file was released |

## The rules as of 0.4.0

The [operator's guide](../docs/operators/maintenance.md) has the contract. These are the details behind it.

### Faults

`firn status` shows a `Disk error` for each failed disk, and `firn_data_failed_disk_count` counts them. The other disks go on serving.

| A disk | Reaction |
| --- | --- |
| Is missing, is an empty mount point, or is that of another node | It has failed, within a second. Nothing is written to that directory. |
| Takes over 20 s for one operation | It has failed. New chunks avoid it from 0.5 s on. It occupies at most 4 of the 256 threads that the disks share. |
| Refuses writes, or after a bad chunk cannot read a test write back | New chunks avoid it. After 10 s it has failed, but is still read. |
| Has failed | Its chunks are fetched onto the other disks from other nodes, or else from the disk itself. One that none can supply is not lost until `remove --force` or `replace`, and a restore fails with status 75 meanwhile. After `replacement_delay` the disk no longer counts toward the node's capacity. |
| Returns | It is used again within 2 s, and its chunks are checked. If it is old, `bad_chunks_found` counts what it lacks, which is repaired, and what was deleted meanwhile goes into quarantine. |
| Changes places with another disk of the node | The node follows, and nothing is copied. |
| Is full | New chunks go to the others. |

### Placement

A chunk's id selects one of 4,096 *placement groups*. The cluster map assigns each group to three nodes in different
failure domains, in proportion to the capacity of their disks. It is planned again when a node joins or
leaves, or when one's capacity changes by 2% against another's. Only the difference moves.

A node writes each chunk to the disk that is emptiest for its size, unless that one is busy. If a disk is 5% fuller than the node's mean, chunks move to the others.

| Disks of 4 to 22 TB, in 10 racks | Nodes | Fullest node, against the mean | Cluster map | One plan |
| --- | --- | --- | --- | --- |
| 1,020 | 17 | 1.001 | 13 KB | 2 ms |
| 1,000 | 200 | 1.007 | 27 KB | 4 ms |
| 1,000 | 1,000 | 1.033 | 77 KB | 10 ms |
| 5,040 | 84 | 1.004 | 17 KB | 3 ms |
| 5,000 | 500 | 1.017 | 48 KB | 6 ms |

`meta_test --gtest_filter='SiteTest.*'` prints these. The map's size is without metadata nodes and shards.

## No `disk0` by default

`firn cluster up` without `--data-disks` keeps the chunks in the data directory itself, which is then the node's one disk. Making `disk0` the default was rejected: a node without `disks` in
`firn.toml` has this layout too, as has every cluster below level 7, and the tests that damage segments and the audit's check for leaks read `data_dir/segments`. The help no longer shows a default of 1.
