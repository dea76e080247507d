# The writeback of a mapping undid other changes

**Found by** models' independent tests of the mount.

**How it showed.** A process stored into a page through a mapping, and no call failed:

| Beside | Result |
| --- | --- |
| `pwrite` to that page through an uncached descriptor | About 10% of the writes were lost |
| A punched hole | 8 to 26% of the holes had the old bytes |
| Another mount's write, without a lock, or under one that had been narrowed or taken through a write-only descriptor | The write was undone |
| `open(O_TRUNC)`, or another mount's truncation | The old page returned |
| A write that got `EDQUOT` | Its bytes stayed readable, and `msync` stored them |
| `futimens` | The commit set the mtime again |
| A full tier | A repeated store was never written under a lock, and a new `open` read bytes that had failed |

`tar --sparse` also archived zeros for a file whose only data was in dirty pages, and a read-only mapping made locks of other bytes conflict.

**Cause.** The kernel writes whole pages, and holds back writebacks only during a `SETATTR`. The snapshots that let the mount write only changed
bytes were taken only under a partial lock, and were updated before the commit had succeeded.

**Fix.** Snapshots now start before any change that bypasses the pages: at the recall of the write mode, at an open beside another writer, and at a direct
write or a hole. They follow only successful commits. A failed write or writeback drops its pages, and the refused range is left out of writebacks until then.
Writebacks wait during the truncation of an `open`, and are discarded if it succeeds. Beside another writer they end at the shard's size. A change
of the mtime first has dirty pages written, and so does a `stat` that would show no block. Showing one block instead made `tar` report a changed file.

**Cost.** A file that two mounts have open for writing, one of them with `O_RDWR`, takes up to 48 MiB of snapshots on that mount, and its pages
are dropped after each 16 MiB. So does one with direct writes or new holes. The speed was not measured.

**Tests.** `test_mapping_conflicts.py` and `test_mapping_writeback.py`.
