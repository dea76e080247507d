# Another mount's `stat` made a healthy writer's `close` fail

**Found by** a model's independent test of the mount. The fix in `reads-miss-buffer.md` had caused it.

**Symptom.** `dd` filled its link of 100 Mbit/s, another host ran `ls -l`, and `dd` exited with 1. The same happened in 6 of 48 files while the shard's leader was cut
off from the writer alone. The `stat` could also fail with `EAGAIN`, because the commit took over 10 s.

**Cause.** A `stat` needed the commit, and took 1 s without a message for a faulty writer. Polls queue behind uploads, and the repeat of a lost poll came after 1.4 s.

**Fix.** A recalled writer reports the size and the time of its buffer in its next poll. After 0.5 s the shard answers from that report, without a lease, until
anything else changes the file. An `open` that gets such an answer drops the cached pages. A
mount that buffers writes polls every 0.4 s, so a lost poll is repeated after 0.8 s. The shard waits 1 s for that even if `session_lease_duration` is shorter, which
simulator seed 7006400 showed to be necessary.

A client also keeps its uploads from delaying its polls. `SendLimiter` scales each connection's window so that a byte is acknowledged
after 100 ms and one round trip. All busy connections drain
the queue together every 2 s to measure the round trip, so that a link whose own latency has risen is not throttled.

| Option | Outcome |
| --- | --- |
| Give a mount that uploads over 8 MiB 8 s to answer | The first fix, now removed. A mount that was paused then delayed a `stat` by 8 s, against the guarantee of 1.1 s, and 6 MiB at 10 Mbit/s still made a `stat` miss the buffer |
| One probe for each measurement | Built and replaced. It waited behind the other connections' bytes, so each measurement lengthened the queue, to over 10 s in `send_limiter_test.cc` |
| Report the buffer before each write returns | Not built. It costs a round trip for each write, and does not help reads |
| `SO_SNDBUF` | Not built. It ends the kernel's tuning of the socket, and its maximum is too small for a fast link |

**Not covered.** A connection whose round trip has always exceeded 400 ms is not limited. Anything that delays a mount's polls for 1 s makes it count as faulty, and its writer then gets the error.

**Cost.** For 5 s after a buffered write, a session sends 2.5 polls a second instead of 1. A size from a report is lost with its mount, as on a local disk after a crash.
The limiter makes two system calls for each 256 KiB.

| One run each, on an overloaded machine | Without the limiter | With it |
| --- | --- | --- |
| 256 MiB on loopback | 10.1 s | 8.6 s |
| 24 MiB at 100 Mbit/s | 6.2 s | 6.2 s |
| 16 MiB just after the latency has risen by 300 ms | 3.9 s | 7.6 s |
| The first 4 MiB to a shared file after it has risen by 150 ms | 2.1 s | 4.7 s |
| The same after it has risen by 1 s | Succeeds | `ETIMEDOUT` |

These figures precede `send-limiter-at-high-latency.md`, which fixed the last row.

**Tests.** `test_healthy_writers_beside_stat.py`, `test_paused_uploaders.py` and `test_recall_timeouts.py`.
