# Undelete chose the generation by the servers' wall clocks

**Found by** a model's reading of the fix in `undelete-wrong-generation.md`.

**Symptom.** Two files with inodes on different shards were deleted from one name. If the second shard's clock was behind by more than the time
between them, the earlier file counted as the newest.

**Cause.** A deletion record is on the shard of its inode, and had only that shard's time and log index.

**Fix.** All removals of a name pass the log of its directory's shard. The decision of a transaction knows the index on each shard, and now
travels with the commit, so the record stores the directory's.

**Two directories with one path.** No log orders their records if those are on different shards.

| Option | Outcome |
| --- | --- |
| A logical clock in every transaction and record | Not built. It adds to each unlink, and orders two deletions only if a transaction has linked their shards in between |
| Always require `--fid` | Refuses the usual case of a job that removes and creates its directory, in which no clock is wrong |
| The order in which the directories had the path | Not enough alone: the later one can bring deletions from before its move |
| Accept the newest only if that order and the clocks agree (chosen) | Otherwise `--fid` is required. If both err together, the result is still the last file deleted from the directory that had the path last |

Records from before 0.3.0 have no index of their directory, so two of them on different shards need `--fid` too. `test_newest_generation_returns_from_a_recreated_directory` has both outcomes.

**Cost.** About 5 bytes in a deletion record, and the decision in the commit of each intent.

**Test.** `HistoryTest.GenerationsOfANameKeepTheirOrderWhileTheClocksGoBack` in `tests/unit/mover/history_test.cc`, where clocks can be set.
