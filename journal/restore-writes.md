# Restores and compaction beside the log

2027-01-08. A 32-core VM with one disk for all nodes. `request-path-variants.md` has the method and the notation.

**Problem.** A restore raised the main job's p99 by 1.56 times, against a target of 1.2, and lengthened each sync of the log by 13%.
A drive delivers one small file at a time, so group commit on the data nodes found nothing to group: each file cost three syncs,
each with a commit of the file system's journal. Large writes already reached the device in slices of 256 KiB.

## On the data node

3,000 files and 512 MiB, 16 blocked readers, steps of 2 s, three runs.

| Variant | Chunk syncs in a step at 8,000/s | p99 at 8,000/s | p99 at 16,000/s |
| --- | --- | --- | --- |
| Unchanged | 381, 221, 341 | 3.9, 5.3, 3.4 | 8.0, 4.8, 774 |
| Each group commit waits 50 ms | 111, 111, 105 | 3.9, 3.5, 3.1 | 8.2, 141, 5.1 |
| The idle I/O class for chunks, under `mq-deadline` | 319, 431, 431 | 3.8, 3.9, 4.1 | 9.5 (3%), 15.9, 5.7 |
| Slices of 64 KiB | 267, 281, 266 | 4.5, 5.0, 6.0 | 10.1 (2%), 4.9, 5.7 |

Only the first helped, and a data node cannot tell a restore's chunk from an `fsync`'s. The mover can.

## Batches on the mover: chosen

`TemporaryFileWriter` holds chunks below 1 MiB until the next multiple of 100 ms in wall time, or until it has 8 MiB or 256 chunks.
They then share requests and syncs. A claim with a blocked reader does not wait. A restore still completes only once its chunks are durable.

5,000 files and 512 MiB, two steps of 2.5 s for each cell and run. Only run 3 had no steal time. An earlier series, at 8 to 31%, had
p99s of 22 to 1,049 ms everywhere and says nothing.

| | Run | Unbatched | Batched | No restore |
| --- | --- | --- | --- | --- |
| Chunk syncs at 8,000/s | 3 | 657, 502 | 173, 190 | |
| p99 at 8,000/s | 1 | 4.3, 3.2 | 7.6 (2%), 25 (21%) | 17.6 (18%), 18.3 (18%) |
| | 2 | 4.5, 8.0 (5%) | 5.0 (2%), 4.0 | 2.5, 2.7 |
| | 3 | 3.3, 3.2 | 3.8, 3.0 | 2.2, 2.2 |
| p99 at 17,000/s | 1 | 1,839 (34%), 12.8 (3%) | 10.0 (3%), 193 (12%) | 815 (19%), 558 (19%) |
| | 2 | 27 (8%), 12.0 (3%) | 10.0, 5.6 | 4.1, 5.8 |
| | 3 | 4.3, 4.1 | 4.7, 3.7 | 3.9, 5.8 |
| Restore alone, 400 MiB: s / the archive's limit | all | 15.1/12.5, 14.3/12.6, 14.4/12.6 | 14.7/12.6, 14.6/12.5, 14.4/12.8 | |

**It removes about two thirds of the restore's syncs, and did not measurably lower the p99.** In run 3 the restore cost 1.55 times at 8,000/s
with batches and 1.48 without, and nothing at 17,000/s either way. So my guess that the syncs cause the difference was wrong for this disk.
Blocked readers and the restore's own log entries remain, and were not isolated. The restore alone is as fast as before; its fixed 2 s
keep so short a restore below 90% of the limit in both variants.

It stays because a disk that syncs in milliseconds has few syncs to spare, which was not measured. The price is up to 100 ms for a small
file that had no blocked reader when it was claimed, including a prefetched one.

## Compaction: not kept

RocksDB already writes back each MiB. The variant had `bytes_per_sync` at 256 KiB and strict, a rate limit of 64 MiB/s for each store,
and the zeros of a new log segment written back in slices. No restore, two steps of 2 s in each run:

| | Unchanged | Paced |
| --- | --- | --- |
| p99 at 8,000/s, runs 2 and 3 | 2.5, 2.7; 2.2, 2.2 | 5.6, 2.9; 2.4, 2.7 |
| p99 at 17,000/s, runs 2 and 3 | 4.1, 5.8; 3.9, 5.8 | 5.1, 171; 395, 27 |
| Run 1: 8,000/s; 17,000/s | 17.6, 18.3; 815, 558 (all 18 to 19%) | 16.3 (18%), 6.9 (6%); 8.5 (4%), 51 (2%) |

A loss. These stores are small, so it says little about a large compaction.
