# System tests: faults from outside

2027-01-07. The tests use the release binary and inject faults from outside it, so what passes is what ships.

**A hung mount must not hang the suite.** pytest's timeout is a signal, and a request that a FUSE daemon has accepted
ignores signals. A watchdog thread kills the cluster and force-unmounts, which aborts the connection.

**Partitions on loopback.** A packet filter cannot match a PID, and dropping a server's port leaves its outgoing
connections alive. The victim is started under its own group id, which nftables can match (`meta skgid`), in a private
network namespace. The test checks the rule's counter, so a rule that matches nothing fails instead of passing.

**Faults last 12 s** because calls may take 10 s: a system that merely waits for the process to return fails.

**Slow drives only for the restore.** Archiving writes two copies and reads both back, four times the restore's bytes.
Tests archive on fast drives and restart the cluster with slow ones.

**The tests were tested first.** Before Firn ran, the POSIX tests ran against ext4, where all that need neither shards
nor the `firn` command passed. The benchmark's checks are tested by tampering with a local directory.

## What the first runs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a healthy cluster, directory moves from two mounts got `EAGAIN` after 10 s. | Slow calls made one after another looked like a queue on the kernel's rename lock. | The mount rejects calls only while a queue is unbroken. |
| With a metadata server cut off, the election took 1 s, but a call took 9 s and 48 failed. Killing it cost 0.7 s. | Inferred from the code: each handler thread has its own routes, and paid one 1 s timeout for each shard of the silent node. The kernel's rename lock put those timeouts in series. | One timeout moves all routes off that node. Slowest call, cut off / paused: 4.4 / 5.1 s before, 2.1 / 4.4 s after (one run each on a busy machine, both with the first row's fix). The threads still each pay one. |
| After an archive node was wiped, one restore made no progress for 120 s. | The rebuild held the source volume for 256 MiB at a time, which is minutes on slow drives. | A rebuild yields after 4 s of transfer. |

One test was wrong. It expected `fsck` to pass within 60 s of wiping an archive node whose drives were throttled to
200 KiB/s, which cannot write and read back the dataset in that time. It now restores the drives' speed first. A
separate test wipes or rolls back a node, waits for `fsck` without a restart, kills the other nodes and reads everything.

A second, independent reading of that change (by a model that had not written it) agrees that the old test was wrong:
the node's 4 drives write and read back 32 MiB at 204 KiB/s each, which takes at least 80 s. The replacement was less
strict, though. Its restart of all processes would hide a rebuild that the load had stalled, and garbage that only a
restart collects, and the separate test runs without load. The load test now also requires, before the restart and
within the same 60 s, that the number of missing copies falls and that `fsck` finds nothing else.

## Size in CI

At 200,000 files, on a machine with a load average of 50 to 170, the setup took 128 to 184 s, `firn rm -r` 14 s, and
`rm -rf` under strace with one handler thread 990 s. No call took 2 s. Two such runs do not safely fit a 30-minute CI,
so CI uses the reduced size and `scripts/test --full-size` the full one. The 5,000 restores with mover faults take 71 s
and always run in full.

## Tree removal at full size

200,000 released files with 200 blocked readers, all four variants at once, at 16:18 on a machine whose load average was
150 to 200 on 32 cores. One run each.

| Removal | Default threads | One handler thread |
| --- | --- | --- |
| `rm -rf` under strace | passed, 791 s | passed, 815 s |
| `firn rm -r` | passed, 15 s | **failed**: a concurrent `stat` took over 2 s |

The likely cause is not only the machine: `firn rm -r` keeps many batches of 128
removals in flight, a stat queues behind all of them on the one thread, and nothing bounds that queue. The collapse of
3,000 clients under overload (`scale.md`) points at the same gap: shards have no admission control.

With admission control and no other change to removal, all four variants passed at once, at a load average of 40 to 230:
`firn rm -r` in 12 s and, with one thread, 14 s; `rm -rf` in 646 and 670 s. One run each.

## A rebuild that stood still

CI failed once in the test that wipes an archive node: no copy was rebuilt for 60 s. The dataset has a random seed and
log-normal sizes, and in one run of four its largest file has over 4 of the 32 MiB. At 204 KiB/s such a copy takes a
minute to read, write and read back. The node rebuilt one volume at a time, so everything waited behind that copy while
three of its four drives were idle. It also kept the source volume from the restores during the read-back.

Eight runs with random seeds and five with large files all passed, because the pause must cover the test's window. So
the count of missing copies was recorded for 200 s from the end of the restore. One run each:

| Seed (share of the largest file) | Longest pause, before | Left after 200 s | Longest pause, three volumes at once | Done after |
| --- | --- | --- | --- | --- |
| 4 (29%) | 53 s | 316 of 1,000 | 45 s | 118 s |
| 42 (25%) | 106 s | 508 | 20 s | 128 s |
| 66 (25%) | 106 s | 678 | 42 s | 123 s |

CI had not printed its seed or the reports of `fsck`, so that this was its cause is inferred. The test now prints the
reports.

Two deadlines were also physically wrong, and the faster rebuild would have met the first one more often.

- If only a copy of over 6 MiB is left (1 dataset in 10 has one), no drive writes and verifies it in 60 s. The deadline
  for progress now adds twice the mean missing size over the bandwidth: 0.3 s as long as the small copies are missing.
  Any other finding of `fsck` must still be gone after 60 s.
- The benchmark gave up after 120 s without a finished restore, which one file of 24 MiB needs by itself (about 1 dataset
  in 1,300, in each of some 25 tests), and one of half that size behind a rebuild. It now adds twice the time of the largest file.

Capping the file sizes was rejected: copies of several pieces would no longer meet the faults.

## Node faults at 8,000 operations a second

The test's own search for the highest rate falls back to 500/s on a busy machine, so `--fault-rate` now sets the load. At
8,000/s, 80% of the measured 10,000/s, all 23 tests of `test_node_faults.py` passed, one at a time, in 16 minutes (commit
`330191e`, one run). Other work shared the machine, and the achieved rates were 2,950 to 8,030/s, over 7,500/s in only 6
tests. So most ran saturated, with arrivals dropped, and the run does not show that the rate is sustained through a fault.
The test bounds a call's own duration. Counted from the scheduled arrival, the slowest took 11.6 s.

## Node faults at 80% of the held rate

The main job holds 15,000/s on 4 mounts, and these tests use 2, so 6,400/s is a little over 80%. Their creates also write 1 KiB
to the data nodes. All 23 pass at that rate on 51e79a4, in 18 minutes. The longest time from an arrival to its return was
12.5 s, during a build on the same machine; no call itself reached 10 s.

Two attempts before it were stopped, because they did not have that load. `--full-size` found no rate with a p99 under 10 ms for
these creates, and fell back to 500/s. At 8,000/s beside clang-tidy the machine served 1,100 to 1,300/s, and with a paused leader one
call took 17.6 s, which failed that test. So the 10 s bound does not hold under sustained overload.

The lease test at full size passes on 596b173: +0.2%, +1.8% and +0.1% over the second million files.
