# Concurrent renames into a project passed its limit once for each mount

**Found by** a model's independent test of the core: 4 GiB in a project of 1 GiB, from files of one shard.

**Cause.** A rename across shards checks the limit when it takes its intent, but moves the usage at its commit.

**Fix.** The check adds the inodes that the shard's intents move into the same project.

**Left.** Writes and creates ignore those intents, so together with one rename they can use a project's free space twice.

**Cost.** A rename can get `EDQUOT` for the space of a concurrent one that then fails.

**Test.** `test_concurrent_project_moves.py`.
