# Removing a file with many extents stalled its shard

**Found by** a model's independent tests of the servers and of stress loads.

**Symptom.** The removal of 4 million extents stopped a shard for over 10 s on all replicas, each of which took about 1.5 GB.
Truncation, release, punched holes, large overwrites and the swap of a restore had the same unbounded work.

**Cause.** One log entry read and deleted every extent in its range.

| Option | Outcome |
| --- | --- |
| Truncate in steps | Other mounts see the sizes in between, and a timeout leaves half a truncation |
| Mark a range as removed, and delete later | New extents share its keys, so each scan steps over the removed ones |
| One `DeleteRange` | Loses the chunks' reference counts, and empties the store's cache |
| Continue the range in a new layer of keys (chosen) | Constant work. After the cleanup the records are as before. |

**Fix.** An entry has a budget of 4,096 extents. Beyond it `DiscardRange` lists the range in the inode, and `LayoutCleaner` proposes
the entries that delete it. A collected orphan's inode is deleted at once, because a client that has lost its session must not read
it as zeros. Three things depended on records being current:

- The restore of a backup would have declared a file lost for a missing chunk that only discarded extents refer to. It now checks.
- A mover decides by `hole_bytes` whether to keep holes, so an archive is not claimed until the discarded bytes are counted.
- `st_blocks`. If few extents remain the entry counts those; otherwise the reply waits up to 2 s for the cleanup.

A restore's swap lowers `released_length` in steps, each of which is a valid layout. A chunk can span two steps, and a write between
them can free it. The action therefore records the lowest chunk that was added, and the attempt starts again if such a chunk is gone.

**Cost.** Extents that are written during a cleanup are stored twice. `st_blocks` is too high while a partial removal takes over 2 s
to count. The inode lists each discarded range until it is cleaned. Each step of a sparse file's swap carries all its ranges, at most 262,144.

**Tests.** `EntryWorkTest` counts the records that each entry reads and writes, with 20,000 and 80,000 extents.
`FragmentedLayoutTest.RandomChangesDuringCleanupsMatchAByteMap`, and `test_fragmented_files.py`.
