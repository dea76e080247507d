# Small overwrites stalled a shard

**Found by** a model's independent tests of the mount and of stress loads.

**Symptom.** 30,000 header updates to a compacted file of 230 kB, or the rewrite of a truncated file with 150,000 extents, kept
all replicas of a shard busy for 10 to 74 s. Other mounts got `EAGAIN`.

**Cause.** Each of a commit's up to 4,000 ranges had its own scan, which read on to the next live extent. It so stepped over all
deletion markers of the compaction or the truncation, in the entry's own writes, the write-back buffer and RocksDB.

| Option | Outcome |
| --- | --- |
| End each scan 4 MiB after its range | Does not help a file that is smaller than that. Kept as a second bound. |
| Retire a finished write-back in `Scan` | Moves the markers into RocksDB, where a scan steps over them too. Not done. |
| One scan from the first range to the last | Reads every extent in between |
| One scan that seeks after 32 extents between two ranges (chosen) | Passes each marker about once |

**Fix.** `OverwriteRanges` drops what a commit overwrites itself, reads for all ranges before its first write, and never scans
beyond the file's size. The result is the same as before, so earlier entries replay through the same code.

**Cost.** A commit's ranges are sorted. Speed was not measured.

**Tests.** `FragmentedLayoutTest.CommitPassesEachDeletionMarkerOnce` counts the markers. `test_fragmented_files.py`:
`test_rewrite_of_a_fragmented_file` and `test_header_updates_after_a_compaction`.
