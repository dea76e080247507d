# A writer got `ENOSPC` just before the policy began to free space

**Found by:** the simulated test `WritersWaitForDiskSpaceThatThePolicyIsFreeing`, after an unrelated change had shifted its timing.

**How it showed:** The data disks were full, while the shard knew of 36 of 56 MiB. It answered that nothing was being freed, and the
write failed at once.

**Cause:** The rest was in chunks that were not yet committed, or that other shards had not yet reported. The shard let writers wait
only above the low watermark.

**Fix:** It also lets them wait for 2 s after the usage has last risen.

**Cost:** A write to disks that other data has filled can fail up to 2 s after the last growth, instead of at once.

**Test:** The same, unchanged.
