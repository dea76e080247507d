# A rename gave `EINVAL` after the split of its directory

**Found by** `firn_sim --split`, in 5 of 4,000 seeds.

**Cause.** `WRONG_PARTITION` has two meanings: a name belongs to another partition, or a removed directory is split. If the target of a rename was a split directory, the client assumed the second, and repeated
the request with that directory's partitions. But a rename with `RENAME_NOREPLACE`, or between two names of one inode, removes nothing, so the shard refused the repeat as invalid.

**Fix.** Such a rename fetches the layouts of its parents at once.

**Cost.** None.

**Test.** `SplitDirectoryTest.RenameThatRemovesNoDirectoryFollowsTheSplitOfItsParent`.
