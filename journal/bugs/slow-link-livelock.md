# A large file never committed over a slow link

**Found by** a model's independent test of the core.

**How it showed.** At 100 Mbit/s, `close` of a file of 60 MiB gave `ETIMEDOUT`. After 60 s the mount had sent 717 MiB and committed
at most 16 MiB.

**Cause.** Up to 128 MiB were in flight whatever the bandwidth. They shared the link, all missed their timeouts, and were sent again
behind the old copies. A commit whose chunks took over 15 s was also fenced at each attempt.

**Fix.** `UploadWindow` keeps an upload at about 2 s, and writes wait while three windows are queued, so that a flush ends within its
20 s. The timeout of a request grows with its size. A large append is one commit and can take any time, so the client tells the
shard every 3 s which files it is still uploading, and the leader postpones their fence. That state is soft: losing it costs one repeat.

**A failed first version** shrank the window whenever an upload took over 1.5 s. With syncs of 1.6 s on all data nodes it stored one
chunk at a time, and 20 of 24 writers failed; a model's independent test found that (`test_slow_data_disks.py`). The target is now 1.5 times
the lowest latency, between 2 and 5 s. At 2.5 times, 9 of 12 writers failed on 100 Mbit/s. While uploads succeed, a write waits up to 20 s
for space, and a close up to 60 s. Those 24 writers then took 33 s in one run, against 14 s without any window.

**Cost.** After a pause, the window starts at 8 MiB and grows up to threefold with each round. In an outage of the data nodes, writes block after
24 MiB or less instead of 256 MiB.

**Test.** `test_slow_writes.py::test_large_file_is_committed_over_a_slow_link`.

## Repairs, restores, archives and reads

**Found by** a model's independent test of the first fix, and by the tests of the second.

**How it showed.** A data node behind 50 Mbit/s was never repaired, and a mover repeated a large file without end. A read of 32 MiB at
25 Mbit/s took 238 s. At 12 Mbit/s an archive node ended the mover's drive lease inside each piece.

**Cause.** Every transfer had a fixed timeout, and its repeat queued behind its own bytes. A read was also hedged after at most 500 ms, and a
lease's renewals waited behind the copies.

**Fix.** The timeout of a `MethodKind::kTransfer` counts from the last progress of its connection, by TCP's counters. Writes, repairs and a
mover's reads go on past their deadlines while such a request runs. The hedge delay follows a slow latency, and a drive lease lasts while
its holder's bytes arrive. Windows for repairs and movers were not needed, since each connection completes its requests in order.

The upload window now only bounds the wait of a flush. It starts at 24 MiB and aims at 6 s, without the estimate of the lowest latency.

| One run each, on a loaded machine | Before | After |
| --- | --- | --- |
| 24 writers, syncs of 1.6 s | 33 s | 17 s (14 s without a window) |
| Repair of 96 MiB at 50 Mbit/s | No end | 29 s |
| Read of 32 MiB at 25 Mbit/s | 238 s | 21 s |
| Write of 4 MiB at 5 Mbit/s | `ETIMEDOUT` | 17 s |

**Cost.** One `getsockopt` for each transfer, and for each 0.5 s of it. A request that hangs on a connection with other traffic ends only after 10 minutes.

**Open.** A mount's read keeps its limit of 20 s, and its first 8 MiB are still requested from all replicas. By calculation it needs about 10 Mbit/s.

**Tests.** `test_narrow_links.py`, `test_slow_data_disks.py`.
