# Rates on 24 nodes: the test network is the limit

2027-01-08. After the multiplexed transport, the targets were 150,000 operations a second in Zipf directories and a million in
even ones. [scale-measurements.md](scale-measurements.md) has the method. Both were missed. "Before" is other machines of the same kind.

| | Before | Now |
| --- | --- | --- |
| Zipf directories with a restore, held, 24 nodes | 25,000 | 50,000 in two runs; 100,000 served at saturation in one, 70,000 in another |
| The same on 6 nodes | Not measured with this exponent | 45,000 on two clusters |
| 8,000 even directories, saturated | 275,000 | 315,000 |
| One directory: held; saturated | 8,000; 11,200 | 20,000; 27,400 |
| Import of 1.5 billion files | 1,125 s; 7 importers timed out | 778 s; none did |

## What the busiest node does

70,000 a second offered, without a restore; p99 206 ms. The node leads the busiest shard and a light one.

| A second | In | Out |
| --- | --- | --- |
| Segments with data, clients | 17,900 | 17,700 |
| Bare acknowledgements, clients | 13,800 | 5,500 |
| Segments, other metadata nodes | 7,300 | 6,800 |

- The tunnel's one thread was 77% busy with these 69,000 packets. With even directories it reached 95%, at about 75,000 to 86,000.
  Past that it drops packets, and TCP's timeouts of 200 ms make the tail.
- The busiest shard answered 8,800 lookups in 0.2 ms each, but 3,900 mutations in 27 ms. The light shard of the same node needed 15 ms
  for a mutation. So most of a commit is the queue in the tunnel, not the shard.
- The shard's thread used 80% of a core for 17,000 requests a second, polling included. Its profile is flat: handlers 28%, applying
  entries 21%, system calls 10%. It would be the next limit, probably near 100,000 a second in all.
- The generators' threads were at most half busy, and started 99% of their calls within 2 ms.

Each request costs one segment each way, so little is left to batch. The bare acknowledgements are a third of the clients' packets: a client
talks to this node every 170 ms, so no request carries them. Only fewer requests, or a protocol without TCP, would save more.

**The first reading of the counters was wrong by a factor of two.** `/proc/net/snmp` includes the tunnel's own TCP connections, which
suggested nine segments for each operation and a search for hidden traffic. The "170,000 segments" of [scale.md](scale.md) are of that kind.

**Six nodes hold nearly as much as 24,** because the busiest directory's node sets both rates.

| Tried | Result |
| --- | --- |
| Polling for 1,000 us instead of 200, with a thread for the log | The same held rate. A lightly loaded node went from 61% to 78% of its 8 cores. Other directories were busiest in the two runs. |
| Polling on at most half of the cores | On 6 nodes, 40,000 held. The unchanged build did not hold that on the same machines, but with other directories. There the busiest shard's thread was the limit, not the tunnel: see [failover.md](failover.md#six-nodes-second-attempt). |
| Spreading one directory over shards | Not built. It is the only design here that would lift the Zipf rate. |

## Slow nodes and clients

All nine faults passed at the first attempt, at half the held rate; they were not run at a higher one, nor again after the log thread and the later changes in [failover.md](failover.md). One defect showed: after a
server's stall, 400 to 900 healthy clients were named as slow for up to a minute. A shard now drops those verdicts while most
sessions are late. Under overload, several hundred are still named for some seconds.

## Earlier figures that were not measured again

All are from before the multiplexed transport.

| Metadata nodes, saturated | 3 | 6 | 12 | 24 | Of linear |
| --- | --- | --- | --- | --- | --- |
| 3,000 clients, 8,000 even directories | 41,000 | 85,000 | 149,000 | 275,000 | 84% |
| 3,000 clients, 1,000 even directories | 46,000 | | | 213,000 | 58% |
| 375 clients, 1,000 even directories | 59,000 | 104,000 | 202,000 | 397,000 | 84% |

| | |
| --- | --- |
| Held rate with 1 million files, against 1.5 billion | 30,000 against 25,000 |
| Restore of 1,024,000 files during the import | 216 s |
| `firn fsck` of 100 million files on 3 shards | 1,115 s, with 37 MiB in the mount |
| 3,000 clients cache the layouts of 2 million files that are created and unlinked (`test_many_clients.py`) | At most 113,000 leases. Over the second million the servers' memory grew by 3.5 to 5.5%. |
| Failover on 1.5 billion files at 25,000 a second | 11 errors, and a call of 14.6 s |
