# Under load a replica got one checkpoint after another

**Found by** a model, which tried a documented limit on the real programs.

**How it showed.** With `raft_retained_bytes` at 1 MiB, a shard of 48 MB and 8 writers, a wiped replica was not current after 60 s. The leader began a
new transfer within 20 ms of each installation. The shard had no redundancy meanwhile.

| Cause | Fix |
| --- | --- |
| The leader kept 32 times `raft_retained_bytes` only until the replica was current. That is right after its first checkpoint, so the log that it still needed was cut to 4 times. The real limit was thus an eighth of the documented one | The longer log stays until the replica has caught up |
| The pauses that protect clients made a transfer take 8 to 12 s instead of about 2 | They end, and the pages grow, once an eighth of that log is used |

**Failed attempt.** The second fix alone gave a new transfer every 5 s.

**Cost.** A slow voter that needs a checkpoint makes its leader keep up to 512 MiB of log instead of 64 MiB, as a restarted one already did. A long transfer
competes with clients.

**Limit.** A shard that logs over 32 times `raft_retained_bytes` during a transfer at full speed still needs a higher value. The alternatives are unbounded
memory, refusing clients for one replica's sake, or serving the log from disk, which the write-ahead log cannot do.

**Test.** `test_background_starvation.py::test_wiped_replica_catches_up_under_load`.
