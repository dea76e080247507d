# Calls beside another mount's uncommitted buffer

A buffered write returns without a message. So if its mount is paused, another mount's call must either wait for 30 s or go on without it. The rule is that a call which goes on leaves a record, and the writer's `fsync` or `close` reports it.
Fencing the silent writer after 8 s would remove that bookkeeping, but each long pause would then lose unsynced data, and it was rejected.

Eight known faults had four causes.

## The shard guessed whether a report was current

It compared sizes and times to tell whether a `BufferReport` described a buffer that was committed already. With a writer's clock over 1 s ahead the stored mtime is clamped, so the guess failed, and the simulator showed times that were never stored.
A report also included a synchronous write that could still fail.

Each commit raises the data version by one, so the report now names the version at which its returned writes are all committed, and it applies only below that. That replaced three conditions.
It also carries the commit's `base_mtime`, so `chmod` and `utimensat` no longer invalidate it, and their replies and that of `link` keep the reported size. A clock that goes back no longer lowers a reported mtime.
After another mount's change of the content no report can be right. A `stat` then failed until the buffer was committed. It now goes on like that change, and counts as a missed read.

## Some dependencies on the buffer were not recorded

| Call that went on | Now |
| --- | --- |
| An append, which reads the size | Counts as a missed `stat` |
| A write that extends the file, before a buffered append | The writer sees that its append has landed at another offset, and reports it |
| A `stat` that misses writes into a hole | Reported if the commit lowers the hole bytes |
| `fsync` of a descriptor whose `open` for writing had stopped waiting | Waits for the buffer while its mount answers |

Turning an overtaken append into a write at its original offset would give the order of a local disk without an error, but only if no other mount has appended. It would add a second meaning to a commit, so it was not built.

## A congested link looked like a pause

A writer counted as silent after 1 s. On a link that its own upload fills, one lost poll takes longer than that. `SendLimiter` keeps the queue short, but not short enough at an MTU of 64 KiB or at 1 Mbit/s,
and `test_close_succeeds_beside_frequent_stats` failed in 2 of 251 and 9 of 250 runs.

| Option | Outcome |
| --- | --- |
| A longer timeout for all writers, or for those that upload | Rejected earlier: a paused mount must delay others by at most 1.1 s |
| Tune the limiter again | Not built. Three rounds of that had each left a link on which it failed |
| The mount declares congestion from TCP's measurements | Not built. The declaration would wait in the same queue, and the simulator could not check it |
| Scale the timeout with the measured round trip, as TCP does | Chosen |

Each poll echoes the time of the previous response. The timeout is 16 times the highest round trip that two consecutive polls have reached in the last 10 s, between 1 and 8 s. One late poll does not count, because a pause causes that too.

At first that applied to every link, so a paused mount on an idle link of 200 ms delayed a `stat` by 3.2 s, against the guaranteed 1.1 s. Distance alone loses no poll.
So the longer timeout now needs evidence of a queue: that round trip must exceed the session's shortest one under this leader by 62 ms.
A session whose link filled before its second poll then had no short sample, which a unit test showed. So the first poll echoes the response that has opened the session.

**Cost:** a mount that is paused while its link is congested delays calls on its buffered files by up to 8 s. The shard gets the same messages from a healthy mount whose polls are lost in that queue,
so it can keep either the 1.1 s or D1. It keeps D1. The guarantee stands, so this is a known issue; its test shows a wait of 6.4 to 6.8 s in 9 of 20 runs. A distant mount is protected only from the first two delayed polls on, as a near one is.

**What no timeout can fix.** If a link goes from idle to delaying an answer by 1 s, the shard has no sample yet, and sees the same as from a mount that was just cut off or slowed, for which it may wait only 1.1 s.
That happened in 2 of 14 runs on a link that fell to 1 Mbit/s without added latency. The writer then gets its `ETIMEDOUT`, and the shard logs the request that went on.

At 600 ms and 1 or 2 Mbit/s, `close` failed for another reason: TCP's retransmissions outlasted the 3 s that a data node gets, and the upload started again. A failed attempt that had been making progress did not count as progress,
which is fixed. After that, 0 of 5 runs failed at 2 Mbit/s, and 2 of 5 at 1 Mbit/s.

The next guess was that those 3 s did not count from the last progress. They did. A log of each failed attempt showed two timers that ignored the link: the 3 s without acknowledged bytes, and the 4 s of silence after which a connection is closed.
While TCP repeats a lost segment, the peer receives nothing, and one retransmission timeout is about 2 s there. Each failure sent the chunk again, and after a close on a new connection.
Both now last at least 7 retransmission timeouts, as estimated from the connection's round trip, and that minimum is at most 12 s. It changes nothing below a round trip of about 100 ms. `close` had failed in 4 of 4 runs on a loaded machine, and then in 1 of 18. That run lacked the early sample described above, which is its likely cause.
**Cost:** a distant mount needs up to 12 s instead of 4 s to drop its connection to a silent server. The timeouts of its requests to shards are unchanged.

## A mutation was sent in a session that had probably expired

After a pause of over 30 s, the first attempt went to the former leader and got no answer. The second got `SESSION_EXPIRED`, which then left the outcome unknown, so a healthy write gave `ETIMEDOUT`.
Checking the file's version afterwards would help only while no other mount writes. Instead, a mutation now waits for a poll if the shard has answered nothing that was sent in the last 25 s. That covers calls on names too.

**Tests.** `coherent_write_test.cc`, `split_write_test.cc`, `test_calls_ahead_of_late_commits.py`, `test_healthy_writers_beside_stat.py`.

## One lost poll was enough

A writer with a buffer repeats a lost poll after 0.8 s, within the shard's 1 s. But before its first write it has long polls, which it repeats only after 1.4 s. In 1 of 580 seeds, a read went on without
a healthy client's buffer 1.2 s after a partition of 20 ms. That seed had shifted, so the causes come from random sweeps of one writer, one reader and one loss. The first sweeps found nothing in 10,000 rounds: their loss was never over 1 s before the read.

| Case | Fix |
| --- | --- |
| The silence, or an unanswered probe, began before the write, so the read waited for little or no time. This matches the seed's log | A session's first recall waits for its own 1 s, unless the session has been silent for 2 s. Later recalls share that wait until a probe is answered |
| The recall was lost, and the first write followed while the shard waited | That write replaces any outstanding long poll, which then fetches the recall |
| The same, but the write followed the shard's timeout, and its `close` reported a read that had missed nothing | While a poll is overdue, a write waits for the pending renewal of its mode |

With the first fix alone, 18 of 1,200 rounds with one lost poll failed; with all three, none. Short polls for every session with a writable file would need no such cases, but cost an idle open file
2.5 times the polls, and each create another one. **Cost:** at most one poll for the first buffered write in 5 s. The first `stat` beside a writer that has been silent for under 2 s waits for 1 s instead of the rest of that second.

**Tests.** `LostPollTest` and `PausedWriterDelaysOnlyTheFirstStat` in `coherent_write_test.cc`.

## Packet loss at the leader

An audit had one `ETIMEDOUT` from a healthy mount's `close` in 137,305 calls, while a metadata node lost packets. `test_close_succeeds_while_the_leader_loses_packets` showed it in 2 of 8 runs, with a loss of 30% for all
but the reader. The guess was that the writer had been silent. The shard's log showed its last contact 0 to 100 ms earlier: polls arrived, but the answer to a probe was over 1 s late, as from a slow mount.

**No rule at the shard can fix this kind.** Let a buffered `write` return at time 0, and another mount's `stat` arrive just after it. In one history the writer's mount is then cut off. In the other, the leader's link
loses the writer's packets for 1.2 s. The leader receives the same messages in both until then, so it acts alike. In the first it must answer within 1.1 s, and without an error. In the second that answer
misses the write. So buffering, the 1.1 s and D1 cannot all hold under lost messages. The product keeps the first two, and reports the breach of the third to the writer.

| Option | Outcome |
| --- | --- |
| Commit each write before it returns | Not built. It is the only complete fix that keeps the guarantees, and costs each write about 2 ms |
| Wait for the writer's session to expire | Not built. A paused mount would delay other mounts' calls by 30 s |
| Send each poll through a follower too | Not built. That path ends on the same lossy link, so it only lowers the probability, and doubles the polls |
| Extend the timeout while the leader's followers are late too | Not built. A busy machine looks the same, so a paused mount would break the 1.1 s there. The first loss has no such evidence |
| Tell a pause from congestion by whether TCP has acknowledged the query | Not built. A healthy mount whose answer was lost has acknowledged it too, and one that is cut off has not, although it gets only 1.1 s as well |
| Stop buffering while the link is congested | Not built. The writes that have filled the link are buffered already, and the first fill has no such evidence |
