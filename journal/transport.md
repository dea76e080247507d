# One connection for each client and node

All timings here are from a machine with 32 cores and a load average of 70 to 300 from other work. Counts and CPU time
for each operation are the evidence; wall-clock figures show only a direction.

## The problem

A client had a connection to each event loop (lane) that it called, and the lane did the socket work and TLS.

- **Descriptors.** In a failover, clients try every replica, so a node needed clients times lanes descriptors. With 3,000
  clients a node reached its limit of 17,500, refused connections, and 14,510 calls failed.
  `test_failover_needs_one_descriptor_for_each_client` reproduces it with 500 clients: the old build logs
  `Too many open files` and its load does not finish.
- **The shard's thread.** With 3,000 clients in one directory, sockets and TLS were half of its time.
- **Threads were rationed** to save descriptors, so two busy shards could share one while others were idle.

The opposite constraint is the main job. Its 4 mounts wait for each call under the kernel's directory locks, and waking
a thread on another core costs 30 to 90 us here.

## Options

| Design | Verdict |
| --- | --- |
| A higher descriptor limit | Leaves the shard's thread as it was, and 10,000 clients with 48 shards would need half a million. |
| I/O threads for everything | Two more handoffs for each call and each Raft message, and Raft waits behind 3,000 clients' sockets. Available for clients as `max_direct_client_count = 0`. |
| The lane writes to the shared socket itself when it is lightly loaded | Not built. It saves one handoff of two, and needs a lock around each TLS session, which a stuck lane could hold. |
| Move a shared connection to the lane that it calls most | Not built. A mount calls all shards, and a stuck lane would stop the others. |
| **Shared connections on I/O threads, and direct ones for nodes and 16 busy clients of each lane** | Chosen. A few busy clients and Raft have exactly the old path, and descriptors are clients plus a constant. |

The lane makes the offer, because only it knows whether a slot is free. If clients asked, 3,000 refusals would cost a
handshake each. Messages may be reordered by contract, so a client changes connections without any barrier.

`runtime_bench network`, one client, four runs:

| | Direct | Shared |
| --- | --- | --- |
| Echo, one in flight, all threads polling: p50 | 24.8, 22.0, 21.1, 22.5 us | 34.1, 31.2, 23.3, 27.1 us |
| Echo after a pause of 1 ms, threads asleep: p50 | 78, 108, 67, 83 us | 286, 70, 163, 98 us |
| Echo, 256 in flight, thousands a second | 576, 665, 569, 665 | 655, 632, 552, 787 |
| 4 MiB requests, MB/s | 707, 1,508, 1,181, 606 | 623, 746, 738, 904 |

On a whole cluster with 4 clients at 12,000 operations a second, the noise hid the difference: the p50 of a stat was 0.41,
0.77 and 0.27 ms with direct connections, and 0.36, 0.44 and 0.34 ms without.

## What it gained

| | Before | After |
| --- | --- | --- |
| Descriptors of the busiest node, 3,000 clients, a loop for each shard, one node paused | Over the limit | 3,287; no failed call, the longest 1.6 s |
| 3,000 clients in one directory: CPU time of the shard's thread for each operation | 105 us | 48 us, and 66 us on four I/O threads |
| The same: operations a second, in consecutive runs | 7,300 | 12,700; later 19,300, at a lower load average |

The transport is now about a tenth of that thread's time: flows and response encoding 3.8%, the lane's side of the pipes
2.7%, admission 1.4%, timers 1%. The largest parts are sessions, leases and revocations with 25%, and the store with 8%.
Half of the 2.0 requests for each operation were acknowledgements of revocations.

On an I/O thread, `send` takes 34% (on loopback that includes the receiver's TCP), `epoll_wait` and `recv` 16%, and
OpenSSL about 22%. With 3,000 connections in turn, little of their state is in the cache.

Once new files in crowded directories got no leases, an operation took 1.3 to 1.45 requests.
Three alternating runs then gave 30, 28 and 33 us on the shard's thread against 82, 81 and 84 us for the old build, and
17,000, 16,900 and 12,100 operations a second against 8,800, 10,600 and 8,900. The shard's thread was half idle in those,
because the I/O threads and the clients waited for cores. In one further run it was 95% busy, at 34,300 a second.
**The aim of 55,000 is not shown.** It needs 18 us on that thread. The transport has 13% of the 28 us, the application of
entries 25% and lookups 16%; the I/O threads need 35 to 52 us in all, which four threads can supply at that rate.

**Packets.** With 3,000 clients in 200 directories at 15,000 operations a second, the metadata nodes received 2.6 data
segments and 1.5 bare TCP acknowledgements for each operation, and sent 1.85 and 0.85. A client that calls less often than
every 40 ms acknowledges each response in its own segment, and the server does the same for each poll. So a message that
is avoided saves nearly two segments. Suppressing the server's quick acknowledgements was not tried; it could save only a
part of the 0.85.

A stream begins on the shared connection. Writing and reading 400 MiB on fresh mounts, the I/O threads had 17% of the data
nodes' event loop time. Writes ran at 448, 566 and 613 MB/s against 434, 477 and 416, and reads at 1.0, 1.1 and 1.3 GB/s
against 1.4, 1.2 and 1.5; the mount's page cache also differs between the two builds.

**Protobuf stays on the lane.** Parsing requests is about 4% of it. Moving that needs a decoder for each method on the I/O
threads, and the lane would then free memory that another core has written.

## A stuck shard

- **Progress frames come from the lane**, and a caller keeps them by lane. An I/O thread would go on reporting for a dead shard.
- **Keepalives come from the I/O thread**, so silence no longer reveals a stuck lane. Detecting it in the client was
  rejected: on a slow link, one large message of another lane looks the same. The I/O thread instead watches whether its
  pipe drains, and after 4 s fails that lane's calls only.
- **A full pipe first pauses the connections that fill it, and refuses only after 1 s without progress.** Refusing at once
  would fail chunk writes whenever a data node's lane is descheduled. Pausing forever would let one shard block the others.

## Sending before the loop is idle

Frames were sent when the loop became idle, to share a system call. So a Raft batch waited while the same iteration
applied entries and answered their calls, and the response to a lookup waited for every other connection. Measured as the
lane's own CPU time between queueing a frame and sending it, with 4 clients at 20,000 operations a second:

| | At idle | First frame at once |
| --- | --- | --- |
| Raft batch | 112, 149 us | 2.0, 1.8 us |
| Response that is ready when its request has been read | 265, 446 us | 40, 20 us |

The load on the machine made iterations longer, so an idle machine gains less. The effect on a whole call could not be
separated from the noise. Responses to mutations still leave at idle, since one commit answers many.

A busy flow also got a progress frame every 200 to 500 ms, whatever the age of its open request. It now gets one only when
it has had unanswered requests for 200 ms.

## A thread for each shard

Lanes no longer cost descriptors, so the default is one for each shard, with as many again for added ones. Moving shards
between a few threads by load would have needed every timer and coroutine of a replica to move with it. A lane without a
replica wakes once a second. An idle node with 8 replicas used 39 ms of CPU time a second with 25 lanes, against 25 ms with
4, because heartbeats are batched by lane. `firn cluster up` keeps few threads, since all nodes share one machine there.

## What the simulator found

Admission and progress reports are now in `rpc/`, and a simulated request can cost time.

- **A read followed other clients' appends.** At the end of the file it asked for the layout again, and found more. With a
  queue in front of the shard, single reads took 5.6 and 15.6 s. A read now ends at the size that it has seen.
- **A queue without progress reports does not drain.** Once the wait reached the attempt's timeout of 1 s, a committed write
  was repeated for 8 s, because each answer came just too late. No real server lacks the reports, so no scenario does.
- **The bound of 2 s cannot hold on a saturated lane:** a read is several requests, and each waits its turn. The cost that
  saturates a lane is therefore drawn only with unlimited faults, whose bound is 30 s.
- **A hold made the loop spin.** While all waiting requests were held for a backlog, the queue's timer fired without delay,
  for up to 50 ms. Virtual time would never have advanced. It now waits 1 ms.
