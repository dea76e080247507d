# Slow and half-connected metadata nodes

2027-01-08. On 11 machines, a crash or pause of any node stalled calls for at most 3.4 s. A metadata node that sent 200 ms late
kept its shards, showed as healthy, and left 8% of the rate. One that was cut off from the clients only caused 22,849 errors,
and one that was cut off from the movers stopped restores. Raft notices only silence between its own members.
[docs/design/replication.md](../docs/design/replication.md#slow-nodes) describes the result.

## Who is slow

| Option | Verdict |
| --- | --- |
| A leader compares its commit latency with a fixed limit | Cannot tell a slow leader from slow followers or an overload. Not built. |
| Use the round trips of Raft's heartbeats | Followers do not talk to each other, so nothing says how fast they would be without this leader. Not built. |
| The map's leader judges all nodes | It may be the slow one. Not built. |
| Clients report slow leaders | Measures what matters, but a slow client would move every leader that it uses. Not built. |
| Each node probes its peers and compares its own delays with theirs | Chosen. A slow node slows both of its links, and each healthy node still has a fast one. |

**Busy is not slow.** An overloaded event loop also answers probes late, and a transfer would take that delay along. So the
CPU delay is that of the least delayed loop, and the limits for network and disk rise with the loops' own delays. If that fails, the
doubling hold time bounds the damage at about ten transfers in the first hour. A cluster with one loop on each node, offered
60,000 operations a second and achieving 33,000, marked no node. Neither did any healthy node in the 30 runs below.

**The sample interval is random.** A CPU quota has a period of 100 ms, as have Raft's ticks, so a fixed interval could always miss the stall.

**Loss needed its own measure.** The first version had only round trips. With 10% loss it took 9.5 s in one run and over 10 s
in another. A connection between servers is busy, so a later segment reveals a loss at once, whereas a mount's lone request waits for
the 200 ms of a retransmission timeout. The kernel's counters (`TCP_INFO`, less the retransmissions that the peer reports as
duplicates) brought it to 4.3 to 6.2 s. The simulator had hidden this, because its model delays each lost message by 200 ms.

**A planned transfer is not enough.** It waits until the target has the whole log, and gives up after a second. Behind a full
link that may never happen, so an impaired leader steps down regardless.

## A caller that cannot reach the leader

Replacing the leader cannot work in general: two clients may each reach a different node, and one client's broken route would move
shards for all. Forwarding is local to the caller. It sits in `ShardRouter` and `LeaderDispatcher`, so every method of a leader has it,
and revocations need nothing extra because they answer polls.

A timeout alone must not start forwarding, or an overloaded leader would get all requests through its followers, past its
admission queue. So a timeout sends a probe at once, and the answer to it ends the forwarding.

## Results

One machine with a load average of 150 to 210 from other work. 3 metadata nodes with 4 loops, 8 shards and 4 mounts; 16 processes
in a closed loop of create, stat, rename and unlink in 32 directories, at 3,000 to 5,000 calls a second. The links are slowed by
`tests/system/support/slow_link.py`, in what the node sends. The rate is that of seconds 10 to 15 of the fault, relative to the 5 s before it.

The machine's load moved that figure between 76 and 118% without any fault. So each of the three runs of the new code is divided by
that of a healthy cluster that ran beside it. The old code (`872ef2c`) ran once, without such a control, at a load average of 300 to 490.

| Fault | Old rate | Rate | Without the control | Impaired after | Slowest call |
| --- | --- | --- | --- | --- | --- |
| 50 ms late | 11% | 84, 85, 87% | 79, 71, 103% | 4.6 to 4.7 s | 0.8 s |
| 200 ms late | 3% | 84, 89, 86% | 79, 75, 101% | 4.5 to 4.6 s | 3.6 s |
| 2 Mbit/s | 14% | 83, 83, 92% | 78, 70, 108% | 4.8 to 5.0 s | 0.5 s |
| 10% loss | 36% | 84, 93, 91% | 79, 78, 107% | 4.3 to 6.2 s | 1.3 s |
| Runs 10% of the time | 11% | 89, 90, 98% | 68, 104, 99% | 5.5 to 5.7 s | 0.6 s |
| Each sync takes 100 ms | 109% | 86, 81, 83% | 65, 93, 84% | 5.3 to 5.5 s | 0.1 s |
| Cut off from the mounts | Not measured: the script needs `firn status` | 91, 87, 90% | 69, 100, 91% | | 2.1 s |
| Cut off from movers and data nodes | 8 of 32 reads of released files finished | 89, 103, 91% | 68, 119, 92% | | 0.1 s; all 32 reads within 3.1 s |

No call failed. The disk's row gains nothing: two followers commit without the leader's log, and the store is in memory here. A slow
disk should matter once reads miss the cache, which was not measured. Nor was any row measured on separate machines or near saturation,
where two nodes cannot carry 80% of what three did.

## Leaders by load

A transfer stalls its shard for up to a second, so evening out request rates all the time would cost more tail latency than it
saves. A node therefore acts only when its requests have queued for 10 s. Each transfer lowers the higher of two nodes' rates by a tenth,
so none is reversed at once, and the preferred leader refuses its shard back until its load has halved. In the simulator, two
saturated shards on one node serve over 1.5 times as much after the move. In the overloaded run above, one shard moved once in 28 s.

Request counts stand in for cost, and forwarded requests count without a queue time. The gain on separate machines is unmeasured.

## The cut-off test's long latencies

`test_node_faults.py` had shown a call of 10.7 s, and a median of 3.5 to 5.6 s from arrival, with a metadata node cut off.

**Wrong guess:** each event loop has its own router, so transactions would pay a timeout for each loop, one after the other under the
mount's rename lock. The health monitor now tells all routers of a silent peer. But in a closed loop the slowest call
was 1.42 s before that change and 1.41 s after it, and the rate was back in the third second both times.

**The cause is saturation.** The test's load is open-loop at 80% of a rate that was measured earlier, and on a loaded machine two
mounts do not sustain it. The outage's backlog then never drains, and every later call counts it. The wait is in the load generator,
before the call starts. One run each, at load averages of 270 to 290; the last two ran side by side:

| Cut off | Offered | Achieved | Median from arrival | Of that, before the call started |
| --- | --- | --- | --- | --- |
| Metadata node | 3,200/s | 3,169/s | 3 ms | 0.06 ms |
| Metadata node | 6,400/s | 3,490/s | 4.50 s | 4.47 s |
| Metadata node | 6,400/s | 4,490/s | 2.93 s | 2.75 s |
| Mover, so no shard is affected | 6,400/s | 5,267/s | 0.88 s | 0.86 s |

Renames saturate first, because each mount runs those between directories one at a time: at 6,400 a second without any fault, the slowest
call took 2.0 s. That queue is the probable source of the 10.7 s, which did not recur.

A killed leader costs less than one that is cut off, because its connections are reset: the slowest call was 0.55 to 0.66 s
in the closed loop, and 0.93 s in an open loop of 3,200 a second.

## The resulting thresholds in 0.4.0

A node that is slow but alive would keep its shards, and slow every client. So each metadata node measures itself about ten
times a second, and exchanges the results with the nodes with which it shares a group. Each figure covers the last 30 samples.

| Reason | Measured | Slow above four times the peers' median, plus |
| --- | --- | --- |
| `slow_network` | The mean round trip to its median peer | 5 ms, and four times the delay of its first event loop |
| `slow_network` | The share of TCP segments that are lost, in the worse direction, times 200 ms | 5 ms, which is 2.5% |
| `slow_network` | How many archive nodes do not answer its probes within 1 s | Slow if a healthy peer reaches more of them |
| `slow_disk` | The median write and sync of the log | 20 ms, and four times the delay of its busiest event loop |
| `slow_cpu` | How late timers fire on its least delayed event loop | 10 ms |

A node that is slow for 4 s is **impaired**, as is one that has no descriptors for further clients (`refuses_clients`)
or a nearly full disk (`full_disk`). It

- hands each group that it leads, the cluster map too, to a healthy voter, and steps down after 1 s if that one has not caught up;
- stands for election only after 1.5 s without a leader, so it leads only if no other replica can;
- gets no shard back until it has not been slow for 10 s. Each relapse doubles that time, up to 10 minutes.

Nothing moves if all nodes are slow, or if no other voter is healthy. A slow follower delays no commit while the other is healthy.
A link that is only narrow looks healthy without a leader's traffic, so such a node is tried again after each of these intervals.

### Busy nodes

A node on which a shard's requests have queued for over 20 ms on average, for 10 s, is **busy** until its request rate has
halved. Every 10 s of overload it passes on the one leadership that best evens out its rate and a follower's, if both then
have under 90% of its present rate. In the 10 s after it has taken over another node's shard, 2 s of overload suffice.

Each node names a successor for each of its shards with over 100 requests a second, chosen to even out the followers' rates.
If the node fails or is slow, those take over. Another follower that wins the election passes the shard on at once.

Leadership returns to the preferred leader once all voters have been current for `leader_balancing_delay` and none of the
shard's clients is silent, unless that node is impaired or busy: one shard a second for each event loop.

### Unreachable leaders

A caller whose request to a node times out stops calling that node, and probes it up to twice a second while it has requests for it.
If a follower still names that node as the leader, requests go through the follower until a probe is answered. This holds
for every method of a leader, so for a mount's sessions and revocations, and for movers, data nodes and archive nodes.

The follower passes on the role in the caller's certificate, and the leader checks that role. A forwarded request costs one
further round trip. That of a client waits in the leader's admission queue like any other.

If calls to two different nodes time out within 2 s, the caller takes its own link to be congested. Its attempts and probes then get 6 s
more, because a repeat would only queue behind the answer. That ends with any answer within 20 ms, or 5 s after the last timeout, or the last answer that took over 500 ms.
A partition looks the same, so the caller probes its link every 250 ms during that extra time, and repeats the attempt after a fast answer.
