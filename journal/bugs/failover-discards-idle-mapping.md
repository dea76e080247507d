# A failover discarded the stores of an idle mount

**Found by** a model's independent test with 1,300 sessions and a paused leader.

**Symptom.** Another mount wrote other bytes of a dirty page, and its writeback failed with `ESTALE`. A second test found that
other mounts missed the next write to an idle `O_WRONLY` descriptor.

**Cause.** Only a buffered `write` kept a mount's polls short. With dirty pages alone it stayed in a poll of 5 s, and the new leader waits 2 s for writers.

**Fix.** Polls last at most 1 s from an open for writing on that shard until the last close of the file. The first fix covered only `O_RDWR`.

**Cost.** Up to five times as many polls from such mounts in a large cluster.

**Test.** `test_idle_mappings.py`.
