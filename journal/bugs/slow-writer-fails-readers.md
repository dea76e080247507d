# A slow mount's buffer made other mounts' calls fail

**Found by** the simulator, and by a model's review of `reads-miss-buffer.md`, whose fix had caused it.

**Symptom.** `stat` and `open` waited over 10 s or failed with `EAGAIN` beside a writer whose messages were all 2 s late. `chmod` and `utimensat`
failed beside a writer that could not commit.

**Cause.** A read went on only if the writer was silent, and a steady flow of late messages is not silence. A change of attributes counted as a read.

**Fix.** The recall sends a probe. A writer that leaves it unanswered for 1 s counts as silent, and a call goes on after 8 s, or a read
of data after 16 s, if the writer is a slow client. The writer's `fsync` or `close` then reports what the read has missed. A change of attributes waits at most 5 s again.

| Option | Outcome |
| --- | --- |
| Go on after 1 s beside any slow client | Not built. A mount that fills its own link counts as slow, so `ls -l` on another host would fail its `cp` |
| Go on after 8 s beside any writer | Not built. A full tier or slow data nodes would give stale answers although no mount is faulty |
| No error for the writer | Not built. A buffered write has returned without a message, so no reader that is bounded can see it while its mount is paused. Only the error keeps that from being silent |

**Cost.** One probe and its acknowledgement for each recall by a read. A mount that answers within 1 s can delay a read of its buffered data
for longer, and one that reaches the shard but no data node makes that read fail.

**Tests.** `test_reader_succeeds_beside_a_slow_mount` and `test_attributes_change_while_the_buffer_cannot_be_committed`.
