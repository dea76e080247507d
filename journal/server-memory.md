# A metadata server's memory under turnover

3,000 clients create and unlink 2 million files, with 50,000 alive. Memory may grow by less than 10% over the second
million. After the block cache was tied to the live files (`scale.md`), a run still gave +13%, -12% and -1%.

The guess was the memory tables. A temporary log line printed the parts every 3 s, in MiB, once they had levelled off:

| | Block cache | Memory tables | Allocated | Resident, by jemalloc | Resident size of the two other servers |
| --- | --- | --- | --- | --- | --- |
| Before | 20 | 5 to 62 | 215 to 281 | 345 to 396 | 278 to 370, rising |
| Both changes | 20 | 3 to 13 | 210 to 228 | 239 to 264 | 195 to 220 |

One run each, on a machine with a load average of 50 to 110. With both changes the test gave +3.5%, +5.5% and +3.9%.

- **Four shards with equal load fill their 16 MiB memory tables in step**, with records that are mostly deleted again: the
  stores' files held 1 MiB. A shard now flushes when its memory table is as large as its files, between 4 MiB and the
  old limit. A smaller limit for all stores was rejected, because each flush of a large store causes a compaction
  whose cost does not shrink with it. This change accounts for the columns of memory tables and allocated bytes.
- **100 to 170 MiB were free but resident.** jemalloc gives each thread an arena and returns free pages only gradually,
  when that arena is used. The write-backs run on whichever worker is idle, so each worker kept the pages of past memory
  tables. With 4 arenas the difference is 25 to 50 MiB. The smaller tables may have a share in that; the two changes were
  not run separately.

**The first threshold cost processor time.** It compared the memory table with compressed files, so shards of 100,000 files
flushed, and were compacted, more often than before. The threshold is now 4 times the files. `restore_bench` with 600,000 files
took the metadata servers 607 s of processor time instead of 744 s (one run each, side by side). Over 4 minutes of the
3,000 clients' load, memory then stayed within 273 to 291 MiB on one server and 215 to 234 MiB on the others. The full
test was not repeated with this threshold.

**Leases of closed sessions** stayed counted until they expired, and held their share of the cap. An index by session would
cost every lease memory and time, and a scan for each close is 200,000 steps times 3,000 clients. A close now subtracts the
session's count at once. Its entries go when their inode is next changed, when they expire, or in one scan at 50,000.
