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

**Open.** A chunk of 4 MiB must still reach two nodes within 10 s, so, by calculation, a link needs about 15 Mbit/s.

**Cost.** After a pause, the window starts at 8 MiB and grows up to threefold with each round. In an outage of the data nodes, writes block after
24 MiB or less instead of 256 MiB.

**Test.** `test_slow_writes.py::test_large_file_is_committed_over_a_slow_link`.
