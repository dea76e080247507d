# Large transfers through the mount

2027-01-07. The problem: fio wrote 123 to 144 MiB/s and read 285 to 367 on a busy machine. The mount spent 5.1 ms of CPU
time for each MiB written and 2.3 ms for each MiB read, all on the one loop that also serves the namespace. A write is
serialized, encrypted and sent once for each replica. The profile was 26% `memmove`, 24% cipher and 43% kernel.

These comparisons ran at a load average of 60 to 140, so the CPU times mean more than the rates. The figures from an idle
machine in earlier-figures.md include both changes that were kept.

| Change | Its own effect | Kept |
| --- | --- | --- |
| Transfers of 256 KiB or more on 4 threads with their own connections | The main loop's share of a write fell from 5.1 to 1.2 ms a MiB, and the total rose to about 6. Writes 196 to 321 MiB/s, reads 455 to 536; not alternated with the old version | yes |
| Kernel read-ahead of 1 MiB instead of 128 KiB | Reads 536 to 757, 663 to 849, 513 to 571 and 369 to 428 MiB/s, in pairs. The second of a pair may have found warmer server caches | yes |
| Data nodes drop a large chunk from the page cache after its sync | Their CPU time for a MiB written fell from 14.1 and 14.5 ms to 9.9 and 8.5, and for a MiB read rose from 1.9 to 2.6. Rates within the noise | no |

The third removes the kernel's zeroing of fresh pages, 40% of a data node's profile. That cost is probably this virtual
machine's first touch of its memory, and the price, a disk read right after every restore, would be paid everywhere.

The threads sit behind `ChunkClient`, not `Network`, because a chunk then moves to its thread without a copy. Small
transfers stay on the loop, where a handoff would cost more than they do.

## Four jobs

They wrote 545 MiB/s against 477 for one, and read 1,324 against 991. For each MiB read, a profile showed 1.8 ms on the one
loop of a data node, 1.7 ms on the 4 transfer threads and 0.57 ms on the mount's main loop. These allow about 1,700, 2,350
and 1,750 MiB/s, so no single change could help much, and four were made together and not timed apart:

- A data node has four more loops that only decrypt, parse and encrypt. The store stays on the first, without locks.
- A mount has up to 8 transfer threads.
- Read replies of 256 KiB or more are written by other threads, because the kernel copies during that call.
- The copy of a chunk for its request is made on the transfer thread.

MiB/s, idle, three alternating runs:

| | Before | After |
| --- | --- | --- |
| Write, 1 job | 258 (224 to 472) | 553 (501 to 559) |
| Write, 4 jobs | 524 (503 to 561) | 516 (509 to 579) |
| Read, 1 job | 343 (291 to 995) | 854 (826 to 904) |
| Read, 4 jobs | 696 (689 to 1,620) | 2,169 (1,855 to 2,299) |

The old version's medians are far below its earlier figures, so its best runs are the fair comparison: 4 readers gain a
third, and one reader nothing.

**Four writers gained nothing,** so the data nodes' loops were not their limit. Nor is it the page cache, although zeroing
its pages was 37% of the samples. Dropping a chunk from it on the two replicas that readers do not ask first gave 498,
450 and 486 MiB/s against 557, 482 and 508, and was removed. The disk takes 2,360 MiB/s in long files, but 2,050 in synced
files of 4 MiB, and 1,620 of those with `O_DIRECT` (one run each). So a file for each chunk allows 685 MiB/s, which is
about the target itself, and Firn reaches 70% of that. Not tried: appending large chunks to shared segments, and
serializing a chunk once for its three replicas.

## Four writers, again

2027-01-08. No thread limits them: in a run of 2.2 s, the mount's main loop and each transfer thread used 0.7 s at most,
and each loop of a data node about 0.4 s. The disk had requests in flight for 83 to 92% of the time, and moved only
1,350 to 1,550 MiB/s meanwhile. It was also given 52 MiB more than the replicas' size: a chunk follows its header, so each
slice of 256 KiB rewrote the last page of the slice before.

1 GiB, idle, three alternating runs, each variant by itself:

| Variant | MiB/s | CPU time of the machine, s | Kept |
| --- | --- | --- | --- |
| Before | 443, 388, 423 | 17.9 | |
| Slices aligned in the file | 466, 440, 485 | 17.8 | yes |
| No slices | 465, 460, 464 | 17.1 | no: no better than aligned ones |
| No limit of 64 MiB in flight, which leaves the buffer's 256 MiB | 469, 504, 509 | 19.1 | as 128 MiB |
| jemalloc's `oversize_threshold:0`, which halves the page faults | 471, 431, 444 | 16.1 | no |
| That with huge pages, which leave 4% of the page faults | 412, 441, 449 | 16.3 | no |
| `O_DIRECT` from a huge page, in slices of 1 MiB | 456, 449, 470 | 18.3 | no |
| `fallocate` before the write | 391, 418, 425 | 17.4 | no |
| No slices, no limit, and both allocator options | 570, 624, 539 | 16.0 | no |

Wrong guess: that copies and page faults, a fifth of the profile, were the limit. The allocator options save a tenth of the
CPU time, and their gain in rate is within the noise. They would also apply to the metadata servers, whose memory must stay level.

**The limit is the depth of the disk's queue, and it is a trade-off.** The last row gains 35%, by queueing up to 576 MiB
at the device. A log's sync on that disk could then wait 0.3 s (computed, not measured). With slices and 128 MiB in
flight, the queue holds 24 MiB at most.
