# Undelete chose the generation by the servers' wall clocks

**Found by** a model's reading of the fix in `bug-undelete-wrong-generation.md`.

**Symptom.** Two files with inodes on different shards were deleted from one name. If the second shard's clock was behind by more than the time
between them, the earlier file counted as the newest.

**Cause.** A deletion record is on the shard of its inode, and had only that shard's time and log index.

**Fix.** All removals of a name pass the log of its directory's shard. The decision of a transaction knows the index on each shard, and now
travels with the commit, so the record stores the directory's.

**What remains.** Clocks still order the records of two directories that have had one path, and those from before 0.3.0.
`test_newest_generation_returns_from_a_recreated_directory` shows it, as an expected failure. The order in which the directories had the path is no substitute: the later one
can bring deletions from before its move. A fix needs a logical clock that every transaction carries and every record stores, which was not built.

**Cost.** About 5 bytes in a deletion record, and the decision in the commit of each intent.

**Test.** `HistoryTest.GenerationsOfANameKeepTheirOrderWhileTheClocksGoBack` in `tests/unit/mover/history_test.cc`, where clocks can be set.
