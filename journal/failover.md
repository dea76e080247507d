# Failover: where the seconds went

2027-01-08. Two targets were missed: a call of up to 3.08 s after a leader was killed under 4 mounts, and 14.6 s with
`EAGAIN` on the mounts after a power loss under 3,000 clients. "Old" is commit `4583fb5`. Timelines come from temporary log lines.

## Four mounts, a killed leader

2,000 operations a second on a loaded machine, one run each. Seconds after the kill, over the three shards that it led:

| | Old | With the session lease |
| --- | --- | --- |
| Leader elected | 0.42 to 0.48 | 0.41 to 0.50 |
| All mounts have found it | 0.45 to 0.58 | 0.45 to 0.55 |
| The last mount has dropped its kernel dentries, which ends the grace period | 1.08 to 1.44 | 0.96 to 1.00 |
| Slowest stat, create or unlink | 1.50 | 1.10 |
| Slowest rename | 1.84 | 1.58 |

The election was a third of the outage. A mount's leases stayed valid during it, so it went on granting kernel timeouts of
1 s. It then could not invalidate those dentries, because lookups that waited for the new leader held their directories'
locks. Nearly all slow requests were such lookups, not transactions. The slowest rename takes another 0.3 to 0.5 s,
presumably behind the mount's rename lock.

At 12,000 a second on an idle machine, alternating, with the command of earlier-figures.md. Slowest call in s:

| Before | | After | |
| --- | --- | --- | --- |
| Old | 1.33, 1.44, 1.77 | The five changes below, before a rebase | 1.34, 1.43, 1.49 |
| `8a77e79` | 1.66, 1.64, 1.75 | `d156054`, which adds only those | 1.26, 1.41, 1.46 |

**The 2.03 and 3.08 s did not reproduce.** The run of 3.08 s had a p50 of 678 ms, so it was probably saturated on the two
remaining nodes. That was not confirmed.

## 3,000 clients, a power loss

16 million files on 6 metadata nodes with 12 shards and 5 event loops. At 10,000 operations a second and the usual Zipf exponent, the old code passed, with
7.3 s: only 7,000 calls waited for the busiest shard. An exponent of 1.3 gives 15,000, near the 17,000 of the full size.
Old, in a run of 30 s:

| Seconds after the fault | |
| --- | --- |
| 0.5 | Leader elected |
| 3.6 | The grace period ends by its timer. Half of the sessions have not attached: their polls of 5 s are still with the dead node. |
| 3.6 to 13.5 | The 15,000 waiting requests resume, at 1,500 a second, because younger ones get most of the event loop |
| 15 to 19 | 24,000 requests are queued. Each call under a kernel lock waits for that queue again. |

| Option | Verdict |
| --- | --- |
| A session lease of 1 s: leases are usable only that long after the shard's last answer | Chosen. It bounds the grace period whatever the clients do, and also ends the kernel's timeouts 1 s after the failure. |
| Leases of 1 s | The same bound, but each cached item is fetched three times as often, instead of one item for each session. Not built. |
| Announce the new leader through the other shards' polls | One dead client, or one that uses only that shard, still costs 3 s. Not built. |
| Hand the lease table over in a planned transfer | No help after a failure. A transfer under this load now costs 0.8 to 1.1 s. Not built. |
| Do not return leadership to a cold node | The return shows as a dip of 2 s in the completions, and takes load off the successor. Not built. |
| Serve mounts first | Means nothing where all clients are mounts. |
| Count the wait behind a kernel lock as time in the queue | Chosen |
| Resume the backlog before younger requests | Chosen |

Runs of 30 s and of 95 s. The hosts took up to 45% of single machines' processor time, and differ between the three clusters.

| Cluster | Build | Successor's loop leads another shard | Mounts: failed, slowest call | Library: failed, slowest operation |
| --- | --- | --- | --- | --- |
| 1, 30 s | Old | yes | 107, 33.6 s | 694, 17.7 s |
| | Session lease, ages, redirection | no | 0, 5.6 s | 1, 10.0 s |
| 2, 95 s | Old | yes | 14, 14.7 s | 0, 9.3 s |
| | Also the stat and backlog changes | no | 0, 7.3 s | 0, 5.9 s |
| | Old | no | 125, 19.4 s | 4, 10.0 s |
| | Also the stat and backlog changes | yes | 81, 23.8 s | 5,328, 15.9 s |
| 3, 95 s | Also intents indexed by name, and other commits | no | 0, 3.8 s | 0, 4.2 s |
| | The same | yes | not run | 0, 11.6 s |
| | The same | yes | not run | 0, 13.5 s |

In the last two, the script started the campaigns before the mounts existed.

### Each change by itself

| Change | Gain |
| --- | --- |
| Session lease | Grace period from 3.07 to 1.03 s, and 6,500 instead of 15,000 requests waiting at its end |
| A stat ignores younger file renames | The one failure on cluster 1 was a path through the busiest directory, whose intents overlapped and, by inference, outlasted the 100 ms for which new ones yield. A unit test with intents of 400 ms fails without the change. |
| Ages, the backlog's order, and asking a former leader for its successor | Not measured apart |

**Costs.** A session that has been quiet for 0.9 s needs one request before it uses its cache, and a dead leader's cached
names are served for 0.9 s instead of 2.9. At first only reads renewed the session lease, which brought lookups back into a
client's own directories; a unit test found that. The main job at 12,000 a second without a restore had a p99 of 7.8, 7.1 and
8.2 ms at `8a77e79`, and 11.9, 6.9 and 6.5 ms at `d156054`. The extra lookups of thousands of nearly idle clients were not measured.

**The simulator barely covers the session lease.** A client that ignores it passes 1,000 seeds. With a session lease of 250 ms
and leases of 3 s it fails 7 of 1,000, while the real client passes 3,000. Two unit tests catch it.

## What remains: two leaders on one event loop

A shard's event loop is its number modulo `meta_thread_count`. On one of the two followers, the busiest shard shares its loop with
a shard that this node leads. When that follower won, the loop was offered more than it serves, until the other shard's
replica had moved away 45 s later. No order of a queue helps then.

The new code fell behind in all three such runs and the old in one of two, so it may have lost capacity. A direct test says
otherwise: 3,000 clients saturating 3 shards on 3 machines got 16,300, 15,500 and 15,200 operations a second from the old
code, alternating with 18,300, 17,700 and 18,300 from cluster 3's build. That test had no restore and no path lookups.

A longer election timeout on a busy loop was not built: both shards of the lost node got the same successor in most
runs, so the logs seem to decide, not the timer.

## One event loop for each shard: out of descriptors

The remedy without code: `meta_thread_count = 13` for 12 shards and the map. Commit `aefb571`, a fourth cluster of the same
size, the same load and faults, and all 72 mounts loaded. **It failed, with more errors than any run with 5 loops.**

| | Failed calls | Dropped arrivals | Slowest |
| --- | --- | --- | --- |
| Mounts | 15,384 of 167,771: `EAGAIN`, `ETIMEDOUT` | 60,518 | 14.9 s; 55.7 s from the scheduled arrival |
| Library | 14,510 in 950,192 operations: `UNAVAILABLE`, `TIMED_OUT` | 346 | 10.1 s |

The restore took 105 s instead of about 33. The library clients verified 257,108 files, and 11 campaigns theirs, without a wrong
answer. The twelfth aborted on an `EAGAIN`, which it reports as one wrong answer, and verified nothing.

There was only one run of the three planned: the cluster idled after it and used up the machine time.

| Seconds after the fault | The successor, which has 6 replicas | Its descriptors |
| --- | --- | --- |
| Before | Leads 2 shards | 6,980 |
| 0.5 | Wins both shards of the lost node; their grace periods end at 1.5 | 7,316 |
| 4.7 | | 14,998 |
| 7.1 | First `cannot accept a connection`, at seven eighths of the limit of 20,000 | 17,500 |
| 22 | Wins the election of shard 3, whose leader's replica has just moved to the added node | 17,500 |
| 29 | The mounts log their first failed call. The most frequent messages name shard 3. | |
| 95 | Last refusal, after the end of the load | Peak: 17,596 |

Four leaderships explain 12,300 connections. The rest are presumably to its followers, which a client tries after a timeout.
The other follower of the lost shards won neither, and still rose from 6,991 to 13,874 in 5 s. The other four initial servers
that stayed up peaked at 9,548 to 15,181. [scale.md](scale.md) records the same failure. Closing unused connections after a
minute or two, added since, is too slow for it.

The event loops did have spare capacity: from 4 to 13 s after the fault, the successor's four leaders used 74, 55, 50 and 39% of a
core, and the library clients completed 9,000 to 13,000 operations a second. That does not prove the remedy at a higher limit,
all the less because this successor is the follower on which the busiest shard has its own loop among 5 too. On the other follower, the two
shards that would share a loop used 82% and 57% as leaders before the fault. These shares include polling.

| Next, none of them tried | Expected effect |
| --- | --- |
| The same run with a limit of 100,000 open files | Decides whether configuration is enough. These machines' hard limit is 20,000. |
| With few loops, a transfer to a follower that reports a free loop | No more connections |
| Ask for a shard's leader over any open connection to the node | No connections to followers' loops |
| A server that refuses connections does not stand for election, and transfers leaderships | Would have kept shard 3 reachable |

## With one connection for each client and node

The method is in [scale-measurements.md](scale-measurements.md#failover). No server needed more than 5,100 descriptors, and no answer was wrong.
Every run, in order. "Added" is whether a node was added.

| Nodes | Offered, of held | Build | Added | Failed calls | Slowest on a mount | Slowest in the library |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 36,000 of 45,000 | Multiplexed transport | Yes | 0 | 10.1 s | 8.3 s |
| 6 | 36,000 of 45,000 | Planned successors | Yes | 2,950, all on one client machine | 18.1 s there, else 5.2 s | 14.6 s |
| 24 | 48,000 of 50,000 | The same | No | 0 | 6.9 s | 7.9 s |
| 24 | 40,000 of 50,000 | The same | No | 0 | 2.6 s | 3.0 s |
| 24 | 40,000 | Also the log thread | Yes | 0 | 2.8 s | 2.8 s |
| 25 | 40,000 | Also catching up from the log | Yes | 0 | 2.3 s | 2.9 s |
| 26 | 40,000 | The same | Yes | 0 | 8.2 s | 8.1 s |
| 27 to 29 | 40,000 | Also paced checkpoints | Yes | 0, 0, 0 | 4.8, 4.7, 2.7 s | 4.6, 4.7, 2.7 s |
| 6 | 36,000 of 45,000 | The same | Yes | 0, 0, 0 | 6.6, 11.0, 8.9 s | 5.3, 6.0, 7.6 s |

### One follower won everything

In the first run, the follower with the longer logs won both shards. With four leaderships its network saturated and lost
packets, so it judged itself slow and gave up all four. Leadership moved for another 45 s.

| Option | Verdict |
| --- | --- |
| A shorter election timeout for the less busy follower | The longer log wins, whatever the timers |
| Wait for the overload rule | It acts after 10 s, and its transfer is a second outage |
| Each leader names successors in its health reports, and another winner passes the shard on within its grace period | Chosen. It needs no change in Raft, and cost about 0.1 s. |

The two shards had different successors in every later run of the table.

### A saturated client machine

In the second run the host took up to 52% of one generator's processor time. Its 750 clients share one tunnel, which dropped up to a tenth of
its packets for 30 s. Their calls timed out on healthy nodes, and the probes, forwarding and retries kept the tunnel full. The other three machines had no
error. [The remedy](#retries-on-a-congested-link) came afterwards. Later runs have 125 or 375 clients on a machine.

### The former leader was copied whole

A replica was still not current minutes after an outage of 25 s. A follower rejects a conflicting entry by skipping its whole term, down
to its commit index, which after a restart is that of its last flush. The others had discarded those entries, so they sent a checkpoint: about 5
minutes with two replicas. It takes two changes of leader, because the first successor probes before the conflict. So the planned successors
had made a rare case common, and the first test, with one change, passed without the fix. The leader now probes at the start of its log
before it gives up.

A second way to the same copy: followers discarded entries that both had stored, although the leader had not synced them yet.

### The copy to the added node overloaded the successor

In the run of 8.2 s both followers were on hosts that took 10 to 39% of their time. The successor kept up for 7 s. Then it began to
send a checkpoint to the added node, its round trips rose to 48 ms, and it resigned. The other follower did the same 6 s later, and the shard came back.

A checkpoint now pauses for four times the queueing delay of each page, up to 200 ms. The next run had the same victim and followers, and no
resignation. That is weak evidence: their hosts then took only 8 to 12%, and other replicas were being moved. Its cost in copy time was not measured.
One copy had not finished after 8 minutes of intermittent load, against about 5 before.

### Six nodes missed 5 s

The busiest node's tunnel is 87% busy at 80% of the held rate, and the others' 60 to 70%. Each successor gains half or more of its own load, reaches
85 to 88%, and works off the backlog for 10 to 25 s. A call on a mount waits for that queue several times. The overload rule moves one more shard only after 10 s.
The next section continues from here.

## Six nodes, second attempt

A new small cluster, whose hosts differ: two of the six lost 5 to 13% of their time and needed about 1.5 times as much CPU for a request. The busiest shard
leads on a fast one, and both its followers are the slow ones. Which directories are busiest matters too, so from the third run on they are the same,
imported again before each run. Every run, in order. No call failed, and no answer was wrong.

| Offered | Directories | Build | Slowest on a mount | Slowest in the library |
| --- | --- | --- | --- | --- |
| 36,000 | 0 to 999, another leader | Unchanged | 3.1 s | 2.9 s |
| 36,000 | 3,000 to 3,999 | Unchanged | 10.6 s | 8.9 s |
| 36,000, for 50 s | 7,000 to 7,999 | Unchanged | 10.8 s | 8.1 s |
| 36,000, for 50 s | The same | Unchanged, restarted without polling | 4.9 s | 4.0 s |
| 36,000 | The same | Polling on half of the cores; a shard passed on after 2 s | 7.9 s | 6.4 s |
| 36,000 | The same | Also no handover before the term has begun | 17.6 s | 10.7 s |
| 32,000 | The same | The same | 5.6 s | 3.5 s |
| 32,000 | The same | Also queueable waits and a longer age, on a new import | 2.9, 2.8, 4.4 s | 3.1, 2.6, 3.3 s |

**36,000 was not 80% of what this cluster holds.** I had taken the 45,000 of the earlier clusters. A ladder on these directories, with the build of the sixth run,
held 40,000 (p99 202 ms) and not 44,000 (512 ms). An earlier one on other directories, with the unchanged build, did not hold 40,000. So the runs at
36,000 are at 90%. **The unchanged build was not run at 32,000,** so the table does not say how much of the gain is the lower rate's.

### The successor's thread, not only its network

**Wrong guess:** that the tunnel was the limit again. In the failing runs it was 75 to 85% busy, while the rate stayed at 60 to 90% for half a minute.
The shard's thread ran 65 to 70% of the time, and waited for a core for another 25% (`schedstat`), on a machine with 8 cores and 11 threads that may poll.
It served 6,400 to 9,500 requests a second of the 10,000 offered. No order of a queue helps then, and the generators' limit of calls in flight sets the wait.

| Change | Evidence |
| --- | --- |
| Threads poll only while at most half of the cores run one of them | Without any polling the run passed, but that also followed a restart. The wait for a core stayed at 20 to 28% either way, so the gain, if any, is in the cores' sibling threads. A server on 32 cores does not reach the limit. |
| A node that has inherited a shard passes one on after 2 s of overload, not 10, also while a replica moves | It acted 5 s after the election in the fifth run, and the rate was back at once. In the sixth it found no follower with a lower rate: served requests understate the load of a slow host. |
| The same for any gained shard | Rejected: the restarted leader took its shard back, was cold for 2 s, and passed it on again |
| Passing a shard on at the moment of the failure | Not built. It needs a rate above which the second outage pays, and that depends on the hardware. |
| Waits for restores are queueable | They were 300 requests a second with 800 actions each, about a tenth of the thread's profile. Not measured apart. |
| A mount's age lasts five times as long as the wait | The requests that overtook the backlog were too fast to renew the age, so the mount queued again every few seconds. In the seventh run the mounts' slowest call was 2.1 s above the library's. |

### A handover that looked like a cold start

In the fifth run both shards answered `UNAVAILABLE` for over 2 s after their elections, and the clients' retries brought a follower to 173,000 packets a second. The winners had
passed the shards to the planned successors before their own first entries were applied. A term without a branch [counts as a possible cold start](metadata-history.md), so the
successors waited for the storage nodes, and those quarantined the chunks in flight. The winner now begins its term first. It takes a slow first commit, which
the test gets from a sync of 120 ms.

Not built: holding requests at a node that is about to lead, or one search for the leader in each client instead of one for each call. Without the stall the retries were 2,400 a second.

## Retries on a congested link

With a round trip above the attempt timeout of 1 s, no answer is ever accepted, and each timeout adds a repeat, a probe and three requests for the map. The test
puts 60 callers behind a link that carries 30 requests a second.

| Option | Verdict |
| --- | --- |
| A budget of retries | Bounds the traffic, but the calls still discard their answers and fail. Not built. |
| Keep the first attempt open beside its repeat | The session lease counts from the latest send, so an earlier attempt's answer would extend it too far. Not built. |
| 3 s more for each attempt, once two nodes have timed out within 2 s | Too short: the first round of repeats had already doubled the queue. Calls failed. |
| 6 s more | Two calls failed, and half as many requests again were sent. Polls ran into their own deadlines, and each marked a healthy leader as unreachable. |
| Also longer deadlines for polls, and no conclusion from an attempt that its deadline cut short | No failure, and under 10% repeats. But two tests with lost messages failed, because a call had only two attempts. |
| Also an end to it at any answer within 20 ms | Chosen. A congested link has a standing queue, and loss without one needs quick repeats. |

**That does not end all failures behind a full link.** On the small cluster at 32,000 a second, one machine with 369 library clients and 5 mounts was limited to 15 Mbit/s, under
half of what it sends, for 30 s. The link dropped about 15% of its packets, and TCP had 700 to 1,000 timeouts a second. The machine completed about half of its operations throughout, but 1,018 library calls and 57 on its mounts failed,
and one took 25.7 s. The likely cause is single connections in TCP's exponential backoff, which no timeout of ours shortens. The other machines had no failure, and no call on their mounts took over 0.8 s.
It is one run, without one of the old build. Not tried: limiting a client's requests in flight by its measured round trip.

On one machine, 48 threads of one mount created, examined and removed files for 40 s while a packet filter dropped its traffic in both directions. No call
failed at 15% or 30% of random loss (the slowest took 5.0 and 13.1 s), or behind a policer of 100 kB/s (4.3 s). A connection that is silent for 4 s is replaced, which
ends its backoff. At 30 kB/s, 34 of 381 calls gave `EAGAIN`, within 20 s.
