# A missed read went unreported after a failover or a long pause

**Found by** a model's review of `reads-miss-buffer.md`.

**Symptom.** Another mount read a file without a paused writer's buffer, and that writer's `fsync` succeeded.

**Cause.** The read was recorded only in the leader's memory, and only for a handle that it knew.

| Event | Fix |
| --- | --- |
| A failover before the read | Until all sessions have attached, the new leader records every read of a file |
| A failover after it | The read waits for a log entry that marks the writer's session. The next leader takes each of its buffers as missed |
| The session expires | The leader keeps its exclusive handles under the client's id, and goes on recording |
| Both an expiry and a failover | Nothing in the log outlives a session, so the mount takes each buffer from before them as missed |

A second independent test showed that `stat` escaped the first version: a path's lookup or a listing got a lease on the attributes without being recorded. They get
none now while the file may have such a writer.

Failing each buffer of a mount that was out of contact would need no record. It was rejected on paper, because a restart of the servers would then fail healthy writers.

**Cost.** One log entry for the first missed read of a session. Each of the two tables has up to 262,144 files. A full first one counts every file as read, and the
second drops its oldest client. After both events, `fsync` fails even if nobody has read the file.

**Tests.** `test_missed_reads.py`, and three cases on expired sessions in `coherent_write_test.cc`.
