# A shard that was down blocked writes to the others

**Found by** a model's independent test under stress.

**How it showed.** After five programs had written to files of a shard without a majority, each write on that mount waited 10 s and
gave `ETIMEDOUT`, also on healthy shards.

**Cause.** All shards shared one write buffer, and commits have no deadline, so the dead shard's files held all of it.

**Fix.** `WriteBuffer` lets each shard use 16 MiB whatever the others hold.

**Cost.** Up to 16 MiB more memory for each shard.

**Test.** `test_slow_writes.py::test_shard_that_is_down_does_not_block_writes_to_others`.
