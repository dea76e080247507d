# Holes in the archive

## Problem

A copy stored the file's bytes, holes as zeros. Archiving a file of 100 MiB with 5 bytes of data used 201 MiB, and one of
1 TiB filled the archive. The policy avoided files that are mostly holes, so their data could never be released either.

## Options

| Option | Verdict |
| --- | --- |
| Skip zero blocks when the archive node writes, leaving holes in the volume file | Not built. It works only because the simulated tape is a file. The mover and the read-back would still hash 1 TiB of zeros, and the drive's time would not change. |
| A hole map in each copy's header, with the file's size and checksum as before | Not built. The append session, the reader, the scanner, the repairer and the catalog would each have to translate offsets, and the checksum still covers the zeros. |
| The mover packs the file, and the object is that packed stream | Chosen. Sizes and checksums describe stored bytes, so archive nodes, repair, scrubbing and `fsck` are unchanged, and so are objects without holes. |

The lengths follow the data instead of preceding it. A restore then writes each piece of 4 MiB as a chunk, exactly as for a dense
file, and the swap cuts extents out of those chunks. With the lengths in front, a chunk would begin with bytes that no
extent uses.

The swap adds one extent for each data range in one log entry, so the count is limited to 262,144, which a dense file of
1 TiB has too. The first plan for a file beyond that was to merge its smallest holes. For 500,000 bytes spread evenly over 1 TiB that
stores 500 GiB, which is the original fault. Such a file is refused instead, unless its zeros cost at most 16 times its data.

A stub with a `SparseEncoding` loses the compact inode encoding, so a file needs 4 KiB of holes to get one.

The policy's queue is derived from the inode by the state machine, so queueing mostly empty files would have changed what
old log entries do. An inode flag that only new entries set keeps their replay identical. Such a file in an existing
cluster is queued at its next change or recorded use.

## Results

On a loaded machine, one run each:

| File | Archive before | After |
| --- | --- | --- |
| 100 MiB, 5 bytes of data | 201 MiB | 1 MiB on disk, catalogs included |
| 250,000 ranges of 8 bytes over 977 GiB | not tried | 6.2 MiB; archive 5.8 s, release 0.3 s, restore 0.4 s |

The simulator's check of each release compared the object's checksum with the file's content, and failed in 47 of 400 seeds.
For a sparse object it now finds the bytes on each archive disk by that checksum, expands them with a decoder of its own
and compares the result.
