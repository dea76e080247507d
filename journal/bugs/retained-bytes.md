# Accepted values of `raft_retained_bytes` stopped replication

**Found by** a model's independent review of durability, and another's test of configuration values.

**Symptom.** With `0B` no shard served. With `2GiB` a replica that had missed 40 MiB of log never caught up.

**Cause.** The replication window and the size of a message are fractions of the key. The window was 0, or a message was
above the 32 MiB limit of a frame and was dropped.

**Fix.** The key has a range from 1 MiB to 1 TiB. The window is at most 16 MiB, a message 2 MiB and a page of a checkpoint 1
MiB.

**Cost.** A configuration with less than 1 MiB is refused.

**Tests.** `test_catch_up.py`.
