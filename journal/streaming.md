# Large transfers through the mount

2027-01-07. The problem: fio wrote 123 to 144 MiB/s and read 285 to 367 on a busy machine. The mount spent 5.1 ms of CPU
time for each MiB written and 2.3 ms for each MiB read, all on the one loop that also serves the namespace. A write is
serialized, encrypted and sent once for each replica. The profile was 26% `memmove`, 24% cipher and 43% kernel.

These comparisons ran at a load average of 60 to 140, so the CPU times mean more than the rates. The figures from an idle
machine in docs/performance.md include both changes that were kept.

| Change | Its own effect | Kept |
| --- | --- | --- |
| Transfers of 256 KiB or more on 4 threads with their own connections | The main loop's share of a write fell from 5.1 to 1.2 ms a MiB, and the total rose to about 6. Writes 196 to 321 MiB/s, reads 455 to 536; not alternated with the old version | yes |
| Kernel read-ahead of 1 MiB instead of 128 KiB | Reads 536 to 757, 663 to 849, 513 to 571 and 369 to 428 MiB/s, in pairs. The second of a pair may have found warmer server caches | yes |
| Data nodes drop a large chunk from the page cache after its sync | Their CPU time for a MiB written fell from 14.1 and 14.5 ms to 9.9 and 8.5, and for a MiB read rose from 1.9 to 2.6. Rates within the noise | no |

The third removes the kernel's zeroing of fresh pages, 40% of a data node's profile. That cost is probably this virtual
machine's first touch of its memory, and the price, a disk read right after every restore, would be paid everywhere.

The threads sit behind `ChunkClient`, not `Network`, because a chunk then moves to its thread without a copy. Small
transfers stay on the loop, where a handoff would cost more than they do.

**What stops four jobs.** They write 545 MiB/s against 477 for one, and read 1,324 against 991. All FUSE payloads still
pass one thread, which copies them twice, and each data node decrypts on one loop. Which of the two saturates was not
measured on the idle machine. Not tried: several lanes on a data node, replies written from the transfer threads, and
serializing a chunk once for its three replicas.
