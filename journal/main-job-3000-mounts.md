# The main job through 3,000 real mounts

## The question

The lab has 3,000 clients, but no more than 512 real mounts have run, all on one machine. What rate do 3,000 mounts hold during a
bulk restore, where does the time go, and what grows faster than the number of mounts? One machine cannot answer that: the mounts
would share their cores with the servers, and no request would cross a network.

## Method

One `campaign` runs on each client host, and all share one tree. Between steps each host
passes its files to the next, so every answer is checked, also against another host's changes.

```sh
host="python3 bench/many_hosts/host.py --config firn.toml --output results/$HOSTNAME"
$host configure --meta m{0..11}:7400 --data d{0..2}:7401 --archive a{0,1}:7402 --mover v{0,1}:7403 --set shard_count=12   # once
$host sample &                                                     # on every host
$host serve --host $HOSTNAME --data-directory /var/lib/firn        # on the servers
$host mount /mnt/firn --count 125                                  # this and the next two on the clients
campaign --mount /mnt/firn/* --host-count 24 --host-index $I --seed 1 --restore --blocked-readers 16 --protected-levels 2 \
  --files 100000 --p99-limit 250ms --rate 7500,6000,4800 --duration 90 --tolerate-faults --json results/$HOSTNAME/main.json
$host burst create import append write unaligned-write --job job --mount /mnt/firn/* --host-count 24 --host-index $I
$host report results/*                                             # after copying them to one machine
```

With `--stop-before-load`, the archive nodes can be restarted with slow drives before the restore. Library clients run on the same hosts:

```sh
client_load manifest --files 1000000 --archive archive-0 archive-1 | firn import --config firn.toml -
mix="client_load mix --config firn.toml --files 1000000 --clients 3000 --threads 3 --parts 24 --part $I --start-time $T --step-seconds 5 --json $I.json"
$mix --uniform-share 0.1 --restores 200000 --rate 30000 45000 60000 80000 110000 200000
$mix --directories 1 --first-directory 1500 --rate 15000 30000 30000 45000 60000 90000 200000
client_load merge *.json
```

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
rates. That of the start is 42 ms of CPU time for each mount, as measured on one machine, and that of the restore is the [archive's](../bench/README.md#the-archives-limit).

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
| All append 4 lines to one file, **about 800 fail** | 0.4 | 18.6 | 18.7 | 18.9 | 19 / 4 / 0 / 18 / 58 | 15 / 6 / 0 / 16 / 63 | One shard's thread, 91% busy | Timeouts |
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
   The interval between the attempts already doubles, so nothing was changed.
5. **Placement is uneven.** One shard got 22% of the directories, and one 0.4%.

The wrong guess was that the root's shard or the polls would be the limit. No shard's thread was over 70% busy under load, polling included.

## Second run: the new request path

Population at 4764e037, the start, the load and the burst of creates at ce8a885b, and the other bursts at 1380ec6d. Other machines of the same kind, of which the five with the most steal time were
replaced. Volumes have 256 MiB, so that all drives get work. **The median call is 2.5 times as fast, but no rate is held:** each step had client hosts
without idle time, and those set the p99. It served at most 8,100 a second, still 4% of the limit.

**The final verification did not run, because one mount had crashed.** No answer during the load was wrong. A repetition with the fix was given up, because one host with 62% steal needed
220 s for the files that the others wrote in 15 to 32 s.

| Phase | Limit | 50% | 90% | Last | Client hosts | Metadata hosts | Waiting for | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 3,000 mounts | 1.3 | 2.8 | 3.7 | 5.4 | 57 / 5 / 0 / 6 / 33 | 18 / 8 / 1 / 18 / 56 | The clients' cores | A slow host |
| Write 100,000 files, 4 GiB | 1.5 | 22.9 | 47.7 | 81.2 | 38 / 8 / 0 / 11 / 42 | 21 / 11 / 1 / 23 / 45 | 7 lookups of 23 ms for each file | 41% steal |
| Archive and release them | | | | 40.1 | 8 / 4 / 0 / 10 / 78 | 10 / 5 / 0 / 12 / 73 | Archive nodes and movers | One host runs it |
| Create 240,000 files | 2.4 | 24.4 | 33.2 | 105 | 54 / 8 / 0 / 7 / 31 | 25 / 12 / 2 / 20 / 42 | 4.5 lookups of 23 ms for each file | A slow host: twice the CPU time for each call |
| Load, 3,000/s for 30 s | 30 | 30.2 | 30.4 | 42.7 | 34 / 6 / 0 / 12 / 49 | 21 / 10 / 1 / 19 / 49 | 4.2 lookups, partly in parallel | 54% steal |
| Load, 16,000/s for 30 s | 30 | 34.8 | 37.2 | 41.5 | 62 / 10 / 0 / 7 / 21 | 27 / 13 / 1 / 16 / 43 | The clients' cores, and 63,000 packets/s at one leader | That slow host |
| Restore of 100,000 files | 185 | | | 236 | | | Drives: 117 mounts for 20 volumes | |
| All create 4 files in one directory | 0.6 | 4.0 | 4.9 | 13.4 | 50 / 8 / 0 / 10 / 32 | 20 / 10 / 1 / 19 / 50 | One leader, until the split. The crashed mount failed | That slow host |
| All import an uncompiled package | 3.8 | 42.5 | 56.2 | 68.5 | 50 / 6 / 7 / 10 / 27 | 12 / 7 / 0 / 20 / 60 | 75,000 packets/s at one leader | 47% steal |
| All write 4 blocks of 64 KiB to one file | 0.4 | 7.4 | 7.6 | 8.1 | 34 / 7 / 0 / 15 / 45 | 10 / 6 / 0 / 10 / 73 | Acknowledgements of revocations | 44% steal |
| All append 4 lines to one file, **about 550 fail** | 0.4 | 17.3 | 34.6 | 43.4 | 32 / 4 / 0 / 9 / 56 | 9 / 6 / 0 / 13 / 72 | Other writers; the shard's thread is 34% busy | 30% steal |
| All write 4 blocks of 47,008 bytes, **nearly all fail** | 0.4 | 28.4 | 35.4 | 41.2 | 58 / 3 / 9 / 8 / 21 | 9 / 6 / 0 / 14 / 71 | The same; 43% | 37% steal |

| Latency in ms, p50 / p99 | Served/s | stat | create | rename | unlink | The median host's p99 | Slowest call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000/s | 2,949 | 18 / 2,446 | 33 / 2,305 | 45 / 4,013 | 33 / 2,495 | 184 | 23,701 |
| 6,000/s | 5,644 | 21 / 10,801 | 41 / 11,926 | 58 / 17,373 | 41 / 11,926 | 384 | 36,024 |
| 10,000/s | 8,108 | 109 / 17,373 | 198 / 17,721 | 294 / 21,602 | 202 / 18,075 | 1,438 | 34,383 |
| 16,000/s | 8,144 | 5,509 / 22,924 | 5,619 / 23,382 | 6,082 / 25,816 | 5,619 / 23,382 | | 40,943 |
| 4,800/s; the root's leader and a mover lose power | 4,404 | 18 / 10,590 | 34 / 11,926 | 49 / 18,075 | 34 / 11,017 | | 33,508 |

660 calls failed in the five steps. In the failover, 21 hosts had no failed call and none over 2.9 s. One took 7.9 s, and two that had no idle time before the fault either had `EAGAIN`.

| For each operation near 3,000/s | First run | Second |
| --- | --- | --- |
| FUSE requests | 18.4 | 14.9 |
| `Lookup` and `GetInode`; polls | 10.9; 3.0 | 4.2; 4.4 |
| Packets of the client hosts | 41.5 | 29.5 |
| CPU ms: mounts; metadata nodes | 12.6; 5.1 | 11.2; 3.1 |

The second run's figures include 12 s in which most hosts were idle.

### Changes that these runs caused

| Change | Gain by itself, across different machines |
| --- | --- |
| [A commit skips the plain writers of its file](thousands-of-writers.md) | Aligned writes: from 22 s with half failing to 8 s without an error. Unaligned ones fail more often than before, on slower hosts; why is not known |
| A start asks one metadata node for the feature level | 10.7 `GetClusterMap` requests for each mount became 2.3. The start took 5.4 s instead of 12.3, but the root's leader was also on a faster host |
| `OwnRemovals::End` checks for an empty queue | The crash. It needed a preemption of 80 ms between two readings of the clock |

### What stands in the way

1. **The clients' CPU time,** 6.6 ms for each operation at saturation. In one profile over half of a mount's time went into scans of `/proc` for working directories and mount namespaces,
   once a second over 370 processes. 125 mounts on one host multiply that, and a lab has one. So this test understates the servers, whose threads were at most 67% busy.
   The next run should use more client hosts, or remove the scans.
2. **Packets:** 30 for each operation against 2. Idle polls alone are 7,200 requests a second. The busiest leader is near 80,000 packets a second at about 10,000 operations.
3. **Writes that the kernel splits at a page boundary,** with thousands of writers. A split append reserves the whole file, and an extending write waits for every other writer's kernel to take the new
   size, which needs the lock that this writer's own call holds. That is from reading the code. Direct I/O for files with many writers would avoid both; it is not built.
4. **Placement:** five of twelve shards had under 1% of the files each.
5. One population failed with `EAGAIN`, "shard 2 is out of reach", on a host with 45% steal, although no earlier call had failed there. Probably a request without a caller had opened the `FailFastWindow`.

The generator costs 43 to 48 us for each operation on tmpfs, on a loaded machine. 72% of that is in the kernel, and a third is the one timer of each arrival. Its own code has 8%, so it was left alone.

## Third run: the reply cache and the cheaper request path

The question: the reply cache, the reader threads, the new polling limits, weighted placement and indexed inventories have run on one machine only. What rate do 3,000 mounts
hold with them, does the final verification pass, and is there no error and no call over 5 s when a leader and a mover are lost at 80% of that rate? The layout and the steps are those of the second run.

All at 3b5f38e9 and feature level 8. Of 47 machines with 4 cores, the 8 with the most steal time in a test of 15 s were left out. That predicted little: one with none then had 50% five minutes later.
In each run one client host had Linux 6.18.

**No rate was held, and it served at most 5,700 a second, against 8,100. The verification passed:** 341,144 files, no wrong answer, no crash. 666 calls failed with `EAGAIN`. The restore took 246 s, against a limit of 189.

| Latency in ms, p50 / p99 | Served/s | All operations | Slowest call | Steal: clients, metadata | Packets of the clients for each operation |
| --- | --- | --- | --- | --- | --- |
| 3,000/s | 2,957 | 83 / 6,987 | 29,309 | 7%, 11% | 31.7 |
| 6,000/s | 4,415 | 1,614 / 17,033 | 28,438 | 8%, 9% | 32.1 |
| 10,000/s | 5,468 | 5,295 / 19,957 | 24,628 | 8%, 14% | 27.8 |
| 16,000/s | 5,718 | 10,382 / 23,850 | 27,378 | 7%, 6% | 27.8 |
| 4,800/s; the root's leader and a mover lose power | 4,701 | 99 / 6,584 | 22,620 | 6%, 10% | 28.5 |

Two shards had 45% and 27% of the files, and their preferred leaders had 50% and 35% steal in the first step. The root's shard left its leader three times and returned three times. 349 calls failed
in one second, 16 s after one return. So this run cannot show whether the new code gains or loses. Its costs at 3,000 a second are about the second run's: 16.5 FUSE requests, 5.0 lookups and 10.9 ms of a mount's CPU time.

In the failover, 22 hosts had no error and slowest calls of 7.9 to 11.0 s. Two with 3 and 8% idle time and 19 and 29% steal took 23 and 17 s, and had all of that step's `EAGAIN`s. All but one were "no time left to call shard N"
for a call that had queued behind slow requests, 13 to 25 s after the fault, also for shards that had not failed. None came from the `FailFastWindow`.

## Fourth run: client hosts with 8 cores

The same build. The client hosts have 8 cores, and the metadata nodes are the third run's quietest machines. The rates fall by a fifth with each step, so that the step after the first held one is the failover.
**It held 6,000 a second, 3% of the limit. No call failed, and the verification of 341,221 files passed.** Hosts, cores and placement changed together; the fullest shard had 27% of the files.

| Phase | Limit | 50% | 90% | Last | Client hosts | Metadata hosts | Waiting for | The last one |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 3,000 mounts | 0.7 | 2.9 | 3.0 | 3.1 | 51 / 2 / 0 / 2 / 45 | 15 / 7 / 0 / 2 / 76 | The clients' cores | Like the others |
| Write 100,000 files, 4 GiB | 1.5 | 25.4 | 25.8 | 25.9 | 31 / 7 / 0 / 7 / 55 | 33 / 16 / 1 / 3 / 47 | Not examined | Like the others |
| Archive and release them | | | | 37.2 | 5 / 2 / 0 / 3 / 90 | 10 / 6 / 0 / 1 / 83 | Archive nodes, 62% busy | One host runs it |
| Create 240,000 files | 2.4 | 18.5 | 20.0 | 28.1 | 33 / 6 / 0 / 11 / 50 | 34 / 15 / 1 / 2 / 47 | 51,000 packets/s at one leader | 51% steal |
| Load, 6,000/s for 30 s | 30 | 30.1 | 30.2 | 30.3 | 24 / 5 / 0 / 11 / 60 | 29 / 13 / 1 / 2 / 54 | 3.4 lookups of 5 ms | 53% steal |
| Restore of 100,000 files | 190 | | | 243 | | | Drives; a mover was lost twice | |
| Verify 341,000 files | 2.8 | 58.4 | 59.7 | 61.5 | 26 / 5 / 18 / 7 / 43 | 27 / 12 / 1 / 8 / 53 | 69,000 packets/s at one leader | 40% steal |

| Latency in ms, p50 / p99 | stat | create | rename | unlink | Slowest call |
| --- | --- | --- | --- | --- | --- |
| **6,000/s, held** | 12 / 101 | 23 / 121 | 31 / 169 | 23 / 123 | 978 |
| 4,800/s; the busiest shard's leader and a mover lose power | 23 / 3,228 | 40 / 3,494 | 56 / 3,934 | 41 / 3,358 | **7,044** |
| 3,840/s, held; both restart | 16 / 121 | 28 / 138 | 38 / 194 | 28 / 150 | 1,026 |
| 3,072/s; the shard returns to that node | 11 / 1,614 | 20 / 1,582 | 28 / 1,782 | 20 / 1,747 | 2,802 |
| 2,458/s; the same two lose power again | 11 / 1,679 | 20 / 1,324 | 27 / 1,491 | 20 / 1,377 | 3,046 |

At 6,000 a second, an operation costs 14.8 FUSE requests, 3.4 `Lookup` and `GetInode`, 1.8 polls, 17.8 packets of the client hosts, and 6.9 and 1.7 ms of CPU time in mounts and metadata nodes.

A fifth run on these machines offered more. Its fullest shard had 40% of the files. It missed 7,500 a second, with a median host's p99 of 2.1 s, and later of 228 ms. It served at most 7,900, at 72,000 packets a second at that shard's leader, which had 5% steal.
The mounts logged 35 `EAGAIN`s. It was stopped during the verification, so it says nothing about wrong answers.

### What stands in the way now

1. **The backlog after a failover.** The target of 5 s is missed on every host, with 5.1 to 7.0 s. The shard answered again after 2.1 s: 1.1 s for the election and the choice of a successor, and the whole grace period, at whose end 2,386 sessions had not attached.
   Then the successor, with 25% steal, got 19,000 lookups a second and 71,000 to 75,000 packets, and needed 7 s to catch up. Its predecessor had 4,900 lookups a second at 6,000 operations. Probably 3,000 mounts fetch again the upper directories whose leases ended with the term.
   Leases that survive a failover, or one request for a whole path, would cut that. Neither is built.
2. **A planned return to a restarted node costs as much as a failover at that rate.** It used the whole grace period, with 1,650 sessions not attached, against 0.3 to 0.8 s for most transfers between nodes that had not restarted. Probably all mounts must connect first.
3. **Placement sets the rate.** The same tree put 45, 27 and 40% of its files on one shard in three runs, and five or more of twelve shards got under 2% each. Only the run with 27% held a rate.
4. **Scans of `/proc`.** The mounts' worker threads, which run them, still take 14% of a client host's time, and the mounts' loops 11%.

A wrong guess was that the reply cache would lower these costs: a mount with two calls a second has little to cache. The bursts were not repeated.

## Library clients, with split directories

ce8a885b with both triggers on, 3,000 clients on the 24 client hosts, 1 million imported files, steps of 5 s. No call failed, and no answer was wrong. The restore of 200,000 small files ended within the first three steps.

| Offered a second: served, p50 / p99 in ms | 12 nodes and shards | 24 |
| --- | --- | --- |
| Zipf, 30,000 | 30,000; 136 / 1,491 | 30,100; 13 / 612 |
| Zipf, 60,000 | 42,500; 109 / 3,041 | 60,100; 13 / 873 |
| Zipf, 110,000 | 61,200; 198 / 1,747 | 109,900; 34 / 588 |
| Zipf, 200,000 | **67,800**; 251 / 1,551 | **110,700**; 37 / 1,582 |
| One directory, 45,000 | 45,000; 37 / 1,153 | 45,000; 14 / 428 |
| One directory, 60,000 | **59,100**; 84 / 1,891 | 60,000; 18 / 612 |
| One directory, 90,000 | 53,500; 159 / 2,648 | 89,900; 33 / 746 |
| One directory, 200,000 | 49,300; 114 / 2,982 | **116,300**; 91 / 2,446 |

Twice the nodes serve 1.6 times as much in Zipf directories and 2.0 times in one. The target of 200,000 is missed, and no step kept its p99 under 250 ms, as 0.2.0 did at 50,000 on other machines with 8 cores.
Hosts with 25 to 60% steal led several shards in every step, and a split directory waits for the slowest of them. At saturation the clients' hosts had 6.2 to 7.4 packets for each operation, and the busiest
node 58,000 to 67,000 a second. Slow commits add load: `Resolve` requests rose to 44,000 a second in the overloaded directory.

At 3b5f38e9, on the fifth run's machines with 12 nodes, no call failed and no answer was wrong. Zipf directories served at most 53,100 a second, and 46,600 when offered 200,000, while one metadata host had 28% steal.
One directory served 66,300, at 156 / 2,047 ms. Its first step, at 15,000 a second, had a call of 18 s; why is not known. At saturation the clients' hosts had 6.1 and 6.3 packets for each operation.

## Sixth run: placement by the true depth

The question: what rate do 3,000 mounts hold once the directories at depth 3 are spread again, and how long does a
failover then take? Requests cross a network and 3,000 caches are cold only on many machines. The layout is that of the fourth run.

**Placement had a bug.** A mount learned depths only from lookups, and the prefetch of a path bypassed those. So the tree had 4 subtrees instead of 16; see
[directory-placement.md](directory-placement.md). The fullest shard now had 23, 19 and 22% of the files in three trees. The second was not used, because it filled the archive's disks.

**The held rate stayed at 6,000 a second.** The busiest node had only 40,000 to 50,000 packets a second. Client hosts with 50 to 62% steal time set the tail.
Two runs on the same machines verified 342,591 and 342,766 files, without a wrong answer. The restores took 250 and 280 s, against a limit of 192.

| Run | Offered a second | Served | p50 / p99 in ms | Slowest call in s: median host; all | Hosts with a call over 5 s | Calls with `EAGAIN` |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 9,400; a shard leaves its slow leader | 9,243 | 27 / 4,796 | 6.0; 16.7 | 22 | 25, on one host |
| 1 | 7,500; it returns | 7,302 | 19 / 9,591 | 2.0; 30.1 | 1 | 16, on one host |
| 1 | 6,000, held | 5,983 | 15 / 103 | 0.2; 0.8 | 0 | 0 |
| 1 | 4,800; the fullest shard's leader and a mover lose power | 4,764 | 16 / 984 | 2.7; 3.1 | 0 | 0 |
| 2 | 7,500 | 7,461 | 19 / 380 | 0.6; 4.5 | 0 | 0 |
| 2 | 4,800; the same fault | 4,783 | 15 / 1,679 | 2.6; 2.7 | 0 | 0 |
| 2 | Again, about 20 s after the shard's return | 4,783 | 22 / 2,305 | 2.9; 10.3 | 2 | 0 |
| 2 | A third time | 4,692 | 37 / 5,191 | 4.0; 18.8 | 3 | 24, on one host |

The backlog of the fourth run, which gave every host 5.1 to 7.0 s, did not recur. Nothing in the failover was changed, and machines and placement both differ, so the cause of that is not shown. The refetch
remains: lookups of all shards rose from 25,000 to 54,000 a second after the last fault. The slowest host of the last two failovers had about 60% steal time.

An operation costs 15.3 FUSE requests, 3.9 lookups instead of 3.4, and 1.8 polls. Spreading more levels would add lookups and transactions; it was not measured.

| Library clients on these 12 nodes | Served a second | p50 / p99 in ms |
| --- | --- | --- |
| Zipf, 30,000 offered; 60,000; 200,000 | 30,020; 60,089; 65,285 | 16 / 373; 22 / 1,153; 42 / 1,817 |
| One directory, 45,000; 90,000; 200,000 | 44,982; 89,531; 88,815 | 16 / 202; 76 / 1,491; 144 / 1,646 |

No call failed or took over 4.9 s, so the earlier one of 18 s stays unexplained. An import places directories by a hash, so the fix does not affect these figures.
