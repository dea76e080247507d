# Inventories that do not grow with the cluster

2027-01-10. Three background passes were calculated to fail at a real site's size.

| Pass | Before | Why |
| --- | --- | --- |
| A data node's inventory | 69 hours at 200 nodes | Each node listed all chunks of all shards, and computed each one's placement |
| An archive node's restart | 8 hours and more at 1.5 billion files; measured here, 120 s for 3 million | It compared every record in both directions at 50,000 a second, and `safe-to-stop` waited for that |
| Scrubbing | Two years for 450 TB | A fixed 32 MiB/s, with pauses |

Options without figures were rejected by argument.

## Chunks

| Option | Verdict |
| --- | --- |
| Filter by placement group on the shard | Saves the network and the node's time, but the shard still reads all chunks for each node. It remains as the fallback |
| Key the chunk table by group | No second record, but a restore of the metadata scans chunks by FID, and every old store would need a rewrite |
| An index by node | Each change of the placement would rewrite it |
| An index by group | Chosen. A chunk's group never changes |
| An index by range of FIDs, then group | The node's lookups would be local. But it costs a seek for each range and group, and FIDs are sparse |

A listing reads on until it meets another group, and then seeks to the next one of its own. That skips empty groups for free, and wastes at most one record for each group.
After a change of the placement a node lists only the groups that it has gained. The first version detected a skipped placement by its version number,
but those are map versions and not consecutive. The repairer now numbers each group's ownership, since it is what ignores other nodes' chunks.

Still open: every node reads every chunk event. A filter by group would hide the events of substitutes and of chunks that are being moved, and a node deletes
an unreferenced chunk at once only because it has seen them all. Also, a listing arrives in group order, so the node's lookups in its own index are random reads. That was not measured.

## Archive copies

| Question | Chosen | Alternatives |
| --- | --- | --- |
| Where are the digests? | Stored, and changed in the same batch as their records | In memory, each new leader and each start would scan everything first |
| A tree? | One level of 4,096 FIDs | 1.5 billion files have 366,000 ranges, which take 7 s. Larger ranges make each difference dearer |
| Copies that await their purge | They stay in the shard's digest, so a purge record keeps the locations | Otherwise a week of deletions makes most ranges differ. A node could remember each explained difference, but on an old disk that would hide a purge that it has missed |
| Sole copies, second copies, drained nodes | Counts in the digest | The sum alone says nothing about a copy that this node should add |
| A catalog that has lost records but not its digests | A local pass recomputes them, and nothing waits for it | A rare full comparison would load the shards for days |
| A rollback to an older program | Digests are always maintained, but trusted only once recomputed at level 5 | A flag in the summary would survive the older program's changes |

Equal digests only ever skip work, and no deletion depends on one. The simulator recomputes both indexes from the records after every eighth log entry.

One cursor in the header orders all four source tables, so a write needs one comparison to know whether it is covered. An inode without an object costs two
tests of a pointer, and writes nothing more.

## Measurements

`inventory_bench`, CPU time on a busy machine, one run with 4 million files:

| Work | Records read | Time for each |
| --- | --- | --- |
| One node's listing without the index, for 2 million chunks | 2.0 million, so 400 million for 200 nodes | 0.30 µs |
| The listings of 3, 20 and 200 nodes, for 4 million chunks | 12.00, 12.01 and 12.01 million | 0.30 to 0.33 µs |
| Adding an imported stub, without and with digests | | 1.02 and 1.06 µs |
| Adding a chunk, without and with the index | | 3.35 and 4.85 µs |
| Building both indexes | 4 million | 0.93 µs |
| Computing a catalog's digests | 4 million | 0.40 µs |
| Comparing the digests | 977 | 1.6 µs |

A local cluster with 4 shards and 3 million imported files on two archive nodes:

| Work | Time | Records that the shards read |
| --- | --- | --- |
| An archive node's restart at level 4, three runs | 120 s | 6 million |
| The shards' migration after `firn upgrade finalize` | 39 and 43 s | |
| The first restart after that, which computes the catalog's digests | 6 s | About 730 digests |
| Each later restart, three runs | 1.0 to 1.7 s | The same |

Extrapolated, not measured: with 1.5 billion files a restart reads 366,000 digests in 7 s, or 73 s if only every tenth FID is an archived file. Each range that
differs adds up to 0.16 s, so a disk that is old by 4,000 scattered files needs 11 minutes. The one-time migration takes 4 minutes on 256 shards and 50 minutes on each archive node.
With 7.5 billion chunks and 200 nodes, a node has the shards read 225 million records instead of 7.6 billion.

## Scrubbing

The period is an upper bound. Stretching a small store's pass over 30 days would only find its damage later, so the earlier pace remains while it is ahead
of the schedule. The schedule counts wall time, because a chunk also decays while its node is down. A clock that jumps ahead causes a false alert and a bounded catch-up.
The lag compares the pass's progress with the elapsed part of the period, so the alert fires after a tenth of the period and not at its end.

The first version did not sync its cursor, and an idle node's index is otherwise never synced. The test of a restart passed with one seed's crash and failed with the next.
The marker of the catalog's digests had the same fault, and only the measurement showed it: each restart took 5.6 s, as long as the first.
