# The main job's p99

2027-01-10. Follows `mount-loop.md`: four mounts held 7,500 operations/s although they saturated at 16,000, and nobody knew why.
A VM with 32 AMD EPYC cores and Linux 6.18, `campaign --no-restore --files 2000 --bytes 32MiB --seed 1`, steps of 2 to 8 s, one run for each cell.
Latencies are p50/p99 in ms. **Such steps compare variants; `docs/performance.md` has the rates that are held.**

## Method

A temporary preloaded library recorded each FUSE request and reply, each loop turn over 1 ms with its CPU time and run-queue delay, and stacks from turns over 4 ms.
Trace points added the operations, RPCs, commits, log writes and the servers' waits. A script sampled each slow operation 20 times. If the operation waited for a kernel lock,
the script followed that to its holder. The kernel numbers requests as it queues them, which separates a wait for a lock from one for the mount. Tracing itself adds latency.

## The cause: queueing at a loop that had stopped polling

At 10,000/s, 2.07/30.6, the time of the operations over 10 ms went to:

| Waiting for | Share | What that operation, or the lock's holder, was doing | Share |
| --- | --- | --- | --- |
| Its own requests | 64% | Between two requests: the caller's wakeup and the mount's queue | 27% |
| A directory's lock; the busiest directory's | 31%; 16% | Behind a turn of the loop of over 1 ms | 36% |
| The rename mutex | 5% | In a lookup or a change of under 3 ms | 26% |
| | | In a longer request | 3% |

The loop was 72% busy and **slept three times a millisecond**. Polling ended when half as many threads were runnable as there are cores, and each caller that a reply wakes counts.
On this VM a wakeup takes 50 us and costs the waker 10 to 17 us. An operation passes the loop 6 times, and a rename 7 times with the directory locked. So a burst stopped the polling,
which slowed every step and kept more threads runnable. With reader threads the same happened to the servers at their limit of 80%.

| Change, 4 mounts | Rate | Without | With | Kept |
| --- | --- | --- | --- | --- |
| The loop's limit is 80%, not 50% | 12,000 | 1.65/52.8 | 1.10/7.2; 1.16/6.3; 1.30/45.7 | For a thread whose average wait is under 150 us: 1.03/14.4; 1.05/5.7; 1.08/6.5 |
| With reader threads: 120%, not 80%, and two shard threads | 16,000 | 2.65/110 | 1.16/9.7; 1.06/6.8 | 120% |
| 200%, not 120% | 17,000 | 1.20/11.3; 1.20/10.2 | 1.21/8.5; 1.22/10.8 | No |
| Two shard threads a node, not four | 12,000 | 14.4; 5.7; 6.5 (p99) | 5.5; 8.9; 4.7 | No: at 20,000 the p99 was 21 against 13 |
| Polling for 1,000 us | 12,000 | The same | 5.8; 6.9; 5.2 | No: 108 us more CPU time for each operation |
| `PAUSE` instead of `sched_yield` | 12,000 | 6.3; 45.7 | 6.8; 8.6 | No: not shown, and it keeps a shared core |
| Sleep for 2 ms after a yield of over 10 us | 12,000 | 1.16/6.3 | 2.56/26.3 | No |

The stacks found one long turn in the servers: the page faults of a new log segment's 4 MiB of zeros. Turns of 7 to 24 ms on all replicas at once fit that. The loop now fills the buffer in slices. Afterwards
the longest such turn in four traced steps was 9 ms; the gain in the p99 was not measured by itself. Growing hash tables also take over 4 ms, in the store's cache and in the mount, and are unchanged.

A third of the slow operations of a step of 5 s fall into its first 150 ms, when 512 new threads appear. After a mount's start its caches are cold too, and a first step has a p99 of 25 to 50 ms.

## The next limits

**Four mounts, near 20,000/s: the time under the locks, and cores.** At 16,000/s a rename holds its directory for 1.9 ms:

| Part | us |
| --- | --- |
| `RENAME`; of that the commit; of that one write of the log | 1,040; 630; 256 |
| Two lookups, of which the server has 12 us each | 490 |
| Six wakeups of the caller, and four answers to permission checks | About 380 |

At 20,000/s, 66% of the slow operations' time is spent waiting for locks. About 22 threads poll, shard loops wait 1 to 2 ms for a core, and the commit takes 940 us.
By a queueing estimate, 29,000/s needs 1.2 ms under the lock. That takes no round trip for these lookups and a commit under 500 us, which three logs on one disk do not give.

**32 mounts, near 10,000/s: wakeups, and the busiest shard.** No mount polls, and 94% of the slow operations' time is their own 9 requests. At 12,000/s the busiest shard's loop ran 72 to 90% of the time
and waited 11 to 26% for a core, although 45% of the machine was idle. I did not find out why. It serves 22 to 25% of the requests, and a quarter of its time is in `send`.
Switched within one cluster at 12,000/s, none of these left the range of 18 to 39 ms: server limits of 0, 80 and 120%, suspension after yields of 20 us, and an output thread for responses.
Without direct connections the p99 was 15 to 18 ms in 7 of 8 steps, but on another cluster. That is the next thing to try, within one cluster.

## Wrong guesses

- **A periodic stall.** Lock probes, the inode collector, revocations, intents and scans of `/proc` were all suspected. None appears among the causes. Invalidations that waited 100 ms were at the end of a queue, not at its head.
- **Scans of `/proc` limit 32 mounts.** No worker thread of a mount reached 3% of a core, against 27% for its loop. The scans are unchanged, and still matter where thousands of idle mounts share a host.
- **Polling servers lose their core by yielding.** With 32 mounts one cluster had 6.3/43.5, and one without polling 2.7/12.3. But new clusters with equal settings differ as much. Switching within one cluster showed no effect.
- **Reader threads block for 20 ms.** The trace had counted a parked thread.
- Two of twelve benchmarks were useless because the host took the cores away. A probe of 0.7 s finds that: 24 threads that sleep for 300 us wake 40 to 55 us late on a quiet host, and over 80 us on a disturbed one.
