# The main job through 3,000 real mounts

## The question

The lab has 3,000 clients, but no more than 512 real mounts have run, all on one machine. What rate do 3,000 mounts hold during a
bulk restore, where does the time go, and what grows faster than the number of mounts? One machine cannot answer that: the mounts
would share their cores with the servers, and no request would cross a network.

## Method

[docs/scale.md](../docs/scale.md) has the commands. One `campaign` runs on each client host, and all share one tree. Between steps each host
passes its files to the next, so every answer is checked, also against another host's changes.

| Hosts | Cores each | Run |
| --- | --- | --- |
| 24 | 4 | 125 mounts and one generator each |
| 12 | 4 | A metadata node each; 12 shards |
| 3, 2, 2 | 4, 2, 2 | Data nodes, archive nodes, movers |

They are virtual machines with AMD EPYC processors and Linux 7.3. **Their hosts took 7 to 20% of their time on average, and up to 64% of single ones.** A round trip
takes 4 to 5 ms, and each machine's packets pass through one user-space thread. So a rate counts as held at a p99 of 250 ms, not 10 ms. Each figure is from one run.

**The limit** is that thread, which saturates near 80,000 packets a second ([scale-network.md](scale-network.md)). An operation needs one request and one reply.
The busiest directory gets 13% of them and its shard a twelfth of the rest, together 20%: 80,000 / 2 / 0.2 = **200,000 operations a second**, and 40,000 in one directory or
file. The cores would allow 380,000: 127 us for each operation as in MooseFS, and a measured 100 us for each packet. A phase's limit is its least number of requests at these
rates. That of the start is 42 ms of CPU time for each mount, as measured on one machine, and that of the restore is the [archive's](../docs/benchmarks.md#the-archives-limit).

## First run: 27a143c, with a counter of FUSE requests

It held **2,800 operations a second for 5 s, and no rate for 30 s.** It served at most 7,700, which is 4% of the limit. No answer was wrong, in 612,000 verified files.

Seconds until the client hosts had finished, and the percentages of the cores' time up to the 90%: computing / sending / disk / stolen / waiting.

| Phase | Limit | 50% | 90% | Last | Client hosts | Metadata hosts | Waiting for | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 3,000 mounts | 1.3 | 10.8 | 11.7 | 12.3 | 30 / 3 / 0 / 10 / 57 | 16 / 6 / 0 / 16 / 62 | The root's leader, on a host with 53% steal | 22% steal |
| Write 100,000 files, 4 GiB | 1.5 | 34.6 | 42.2 | 48.8 | 56 / 11 / 0 / 11 / 22 | 35 / 14 / 3 / 19 / 29 | 5 lookups of 20 ms for each file | 39% steal |
| Archive and release them | | | | 39.6 | 8 / 3 / 0 / 7 / 82 | 17 / 5 / 0 / 7 / 71 | Archive nodes and movers, half busy | One host runs it |
| Create 240,000 files | 2.4 | 50.0 | 70.1 | 81.2 | 46 / 9 / 0 / 10 / 35 | 33 / 13 / 3 / 18 / 33 | 13 lookups of 21 ms for each file | 42% steal |
| Load, 2,828/s for 30 s | 30 | 30.3 | 30.3 | 30.3 | 43 / 7 / 0 / 7 / 43 | 35 / 12 / 2 / 15 / 36 | 11 serial lookups of 6 ms | |
| Load, 16,000/s for 20 s | 20 | 24.5 | 24.7 | 24.7 | 69 / 12 / 0 / 9 / 11 | 37 / 16 / 2 / 14 / 30 | The clients' cores, and 67,000 packets/s at one leader | All dropped arrivals |
| Restore of 100,000 files | 183 | | | 435 | | | One drive | A volume of 650 MiB, which one drive read alone |
| Verify 340,000 files | 2.8 | 42.2 | 62.9 | 151 | 47 / 8 / 2 / 12 / 32 | 31 / 11 / 2 / 15 / 41 | Lookups | 46% steal |
| All create 4 files in one directory | 0.6 | 5.6 | 5.9 | 6.1 | 44 / 6 / 0 / 11 / 40 | 18 / 7 / 0 / 10 / 64 | 74,000 packets/s at one leader | 20% steal |
| All import an uncompiled package, **414 fail** | 3.8 | 89.4 | 90.1 | 105 | 36 / 5 / 20 / 12 / 26 | 17 / 7 / 0 / 16 / 60 | One leader: 866 requests of each mount | 32% steal |
| All append 4 lines to one file, **801 fail** | 0.4 | 18.6 | 18.7 | 18.9 | 19 / 4 / 0 / 18 / 58 | 15 / 6 / 0 / 16 / 63 | One shard's thread, 91% busy | Timeouts |
| All write 4 blocks of 64 KiB to one file, **half fail** | 0.4 | 21.9 | 22.0 | 22.1 | 17 / 4 / 0 / 7 / 71 | 16 / 6 / 0 / 6 / 73 | The same, 90% | Timeouts |
| The same with 47,008 bytes, **a third fail** | 0.4 | 51.4 | 51.4 | 51.4 | 15 / 4 / 40 / 10 / 30 | 14 / 6 / 0 / 7 / 73 | The same, 93% | Timeouts |

The clients' "disk" is the kernel's I/O wait, which here means a wait for the mount. Under load, data nodes, archive nodes and movers computed for 7 to 12% of their time, and sent for 4 to 7%.

| Latency in ms, p50 / p99 | Served/s | stat | create | rename | unlink | Slowest call | Failed calls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,828/s for 30 s | 2,826 | 49 / 306 | 72 / 412 | 91 / 482 | 68 / 396 | 1,138 | 0 |
| 6,000/s for 20 s | 5,948 | 77 / 873 | 116 / 1,108 | 150 / 1,491 | 107 / 1,003 | 5,379 | 0 |
| 10,000/s | 7,698 | 675 / 9,038 | 964 / 9,403 | 1,298 / 12,909 | 873 / 9,591 | 20,550 | 341 in these two |
| 16,000/s | 7,759 | 3,358 / 13,973 | 3,782 / 14,537 | 4,519 / 16,050 | 3,707 / 14,537 | 19,792 | |
| 2,200/s; the busiest shard's leader and a mover lose power | 2,193 | 69 / 3,635 | 99 / 3,934 | 128 / 5,191 | 93 / 3,292 | 15,033 | 0 |

In that failover the slowest call took 2.4 to 3.3 s on 23 hosts. The 15 s were on a host with 50 to 65% steal and no idle time.

| Seconds for a burst of | 192 mounts | 768 | 3,000 |
| --- | --- | --- | --- |
| Create | 0.6 | 1.6 | 6.1 |
| Import | 9.7 | 21 | 105 |
| Append | 0.6 | 1.6 | 19 |
| Aligned writes | 1.7 | 4.2 | 22 |
| Unaligned writes | 5.3 | 16 | 51 |

### Findings

1. **Every cache is cold.** A mount makes one call a second, so each operation costs 18 FUSE requests and 16 RPCs, against 12 and 4.7 with four mounts. Eleven of the RPCs are serial lookups,
   which take 65 of the mean latency's 79 ms, and 0.03 ms each in the server.
2. **Polling fills the clients.** A mount uses 12.6 ms of CPU time for each operation, because it polls for 1 ms after each reply. A metadata node uses 0.6 cores for 600 idle polls a second.
3. **A shared file is quadratic.** Each commit visits every handle of the file several times, and revokes pages of every writer.
4. **A shard returns to a slow host.** The root's shard went back to its preferred leader, which had 58% steal, five times in ten minutes. Two of those stalled all mounts for 6 s.
5. **Placement is uneven.** One shard got 22% of the directories, and one 0.4%.

The wrong guess was that the root's shard or the polls would be the limit. No shard's thread was over 70% busy under load, polling included.
