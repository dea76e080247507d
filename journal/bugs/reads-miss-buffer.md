# Reads silently missed another mount's buffer

**Found by** a model's review of the recall's timeouts, and by an independent test of failovers.

**How it showed.** `stat` and `read` returned the state from before another mount's `write`, and no call failed, if the commit took over 5 s, if the writer was
paused, or after a failover with 1,000 clients.

**Cause.** The recall ended in a timer. A poll lasts longer with many sessions, so the writer attached only after the new leader had stopped waiting for it.

**Fix.** A read waits for as long as the writer answers, and fails at its own deadline. It still goes on after 1 s beside a silent writer, because a faulty mount
must cause no error on another. The shard then records the version that the read has seen, and the response to the late commit makes the writer's `fsync` or
`close` fail with `ETIMEDOUT`. A mount that buffers writes keeps its polls short, and a new leader waits 2 s for such mounts.

**Cost.** While no data node accepts data, another mount's `stat` of a file with buffered writes fails with `EAGAIN`. After a failover beside a dead mount, reads
of files wait 2 s instead of 1.

**Tests.** `test_recall_timeouts.py` and `test_buffered_write_is_visible_after_a_failover_with_many_clients`.
