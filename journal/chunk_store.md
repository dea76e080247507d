# The chunk store

2027-01-07. A bulk restore writes tens of thousands of small files a second, and a release must free gigabytes at once.
One `fdatasync` of an appended 4 KiB took 660 us here (`dd oflag=dsync`), so a sync or a file per chunk allows about 1,500 a
second per stream.

## Options

Only the last was built; the others were rejected on these arguments, without measurement.

| Option | Why not |
| --- | --- |
| A file per chunk | A create and two syncs for each small chunk. |
| Small chunks as RocksDB values | Space returns only when RocksDB compacts, and one flipped bit in user data would abort the node instead of causing a repair. |
| Everything in shared segments | `File` cannot punch holes, so releasing a large file would copy its neighbours. |
| Shared segments below 1 MiB, a segment of its own above | Chosen. One format and one recovery path; large chunks never need compaction. |

**One sync, not two.** Syncing the segment and then the index doubles the latency. Syncing both at once lets the index name
bytes that never reached the disk. So the segment is the log: the index is written unsynced, and it records which segments
were open, so a start replays only those and the newer ones.

**Block checksums are in the index too.** A ranged read is then one `pread` into the string that is sent, and a misplaced
write cannot verify against its own header.

**A repeated write is written again.** Acknowledging because the index has the id would vouch for bytes that nobody read.

**The writer waits briefly for the third replica.** Returning at two would let the slowest node fall behind without limit,
and repair would then read and write its whole share again.

## Numbers

`storage_bench`, with three nodes on one disk that `dd conv=fdatasync` wrote at 270 and 1,200 MB/s in two consecutive runs.

| | Load average 8 to 20, one run | 50 to 100, three runs |
| --- | --- | --- |
| 4 KiB writes, one at a time | 769 /s | 392 to 704 /s |
| 4 KiB writes, 1,024 in flight | 33,005 /s | 18,637 to 27,742 /s |
| 4 MiB writes | 226 MiB/s | 220 to 251 MiB/s |

The profile is flat but for the kernel zeroing fresh page-cache pages (18%) and `memmove` (8%). Not tried yet: pre-written
segments, which would take the file system's journal out of a lone small write, and serializing a large chunk once for its
three replicas. The figures need repeating on a quiet machine.

The same three runs in full, which are older than sliced writes and the data nodes' further event loops:

| Workload | Write | Read |
| --- | --- | --- |
| 4 KiB chunks, one at a time | 390 to 700 a second | 8,300 to 16,000 a second |
| 4 KiB chunks, 1,024 in flight | 19,000 to 28,000 a second | 32,000 to 68,000 a second |
| 4 MiB chunks, 8 in flight | 220 to 251 MiB/s, times 3 on the disk | 697 to 826 MiB/s |
| A 400 MiB/s drive, 4 KiB objects | 30,000 to 31,000 a second | 347 to 389 MiB/s |
| A 400 MiB/s drive, 4 MiB objects | 198 to 199 MiB/s, of 200 possible | 377 to 399 MiB/s |

## What the tests found

- **Compaction did not fit the reserve.** On a full 24 MiB disk, the live part of a 16 MiB segment was larger than the
  3 MiB reserve, so removals freed nothing. Segments are now at most half the reserve, and each is removed right after its
  compaction instead of in the next pass.
- **Two bad replicas kept each other busy.** Each one's fetch read the other's bad copy, which scheduled that one's repair
  again: 7 and 8 repairs of one chunk. A chunk in progress is no longer scheduled.
- **A listing that ends only with an empty page never ends** while writers add a chunk per round trip. Pages now say whether
  they are the last.
- By review: after a failed sync the page cache still shows the bytes, and a replay after a restart of only the process
  would index them. The writer now truncates the file.

Four planted bugs: no sync of a group, no sync of a new name, no index sync before a file's removal, and compaction that
restores a chunk removed meanwhile. The directed tests caught the first two. The other two passed them, and each now has a
test that fails with it.
