# Metrics without globals

2027-01-07. Protocol code may have no global and must run unchanged in the simulator, and the main job has no time to
spare for bookkeeping. The usual design, a process-wide registry that all code increments, breaks the first rule.

| Option | Verdict |
| --- | --- |
| A registry passed to every component | Not built. It counts a second time what the status messages already count. |
| One exporter that polls the cluster, like `firn status` | Not built. It needs the client key, and it hides which process is down. |
| Each process asks its own status handlers at a scrape | Chosen. No cost between scrapes. Reflection exports each numeric field, so `firn status` and the metrics cannot diverge. |

A node's certificate may not call the status methods, and widening the roles for this seemed wrong, so the scrape calls
the handler inside the process. It gives up after 2 s: a stuck event loop must show up as `firn_status_complete 0`.

**Latency** is the one thing that the status lacks. `CallNode` and `RpcServer` report to an optional observer of their
`Network`, because only they know a method's name. Without an observer that is one null test. With one it is two clock
reads, a hash lookup and prometheus-cpp's histogram: 89, 90 and 101 ns of CPU time a request in three runs of 5 million,
on a busy machine. The effect on the main job was not measured, since one wakeup (45 µs) is 500 times that. Each loop has
its own series, so loops share no lock. The price is cardinality: a metadata server with 8 loops exported 1,400 lines.

**The oldest wait.** The scheduler already has an age for each queue, but that is the time since the queue was last
empty, which overstates the wait under steady load and misses running and delayed requests. Scanning the actions would
stall a shard that has a million. The index now also orders them by action id, at 24 bytes each.

**An archive node's free space** is sampled every 10 s. The scheduler uses that node's status call as its failure
detector, so the call must not queue behind disk work.
