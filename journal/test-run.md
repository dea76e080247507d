# A whole test run in 20 minutes

2027-01-10. `.ci/run` took 35 to 40 minutes on 32 cores, and two of its last runs had failed for tests that usually pass. The target of 20 minutes
is 38,400 core-seconds. Other work kept the machine at a load average of 50 to 230, so most figures here are CPU times, from one run each.

## Where the time went

| Stage | CPU seconds | Wall time before | Limited by |
| --- | --- | --- | --- |
| Build, 679 targets, no cache | 5,800 | 3 min | CPU |
| clang-tidy, 600 files | about 8,500 (14 s each, in a sample of 10) | at least 4.4 min | CPU |
| CTest with the simulator's seeds | 420 | at least 67 s, for `runtime_test` alone | One process |
| 2,030 system tests on 9 workers | 0.49 for each second of a test, in a sample of 604 | about 20 min | Waiting |
| 53 load tests on 3 workers | | 8.5 min | Waiting |

A wrong guess was that the simulator and idle clusters take much of it. The seeds take 16 s on 8 cores, so they need no lower priority.

| One default cluster of 12 processes | On the disk, polling | On a tmpfs, not polling |
| --- | --- | --- |
| CPU seconds of the servers until `cluster up` returns | 2.10 | 1.44 |
| Cores while idle | 0.166 | 0.149 |
| Wall time of `up`, and of `down` | 0.52 s, 0.05 s | 0.42 s, 0.05 s |

The two changes were measured only together. An idle process never polled, so the gain is in the start and under load. Three quarters of the idle cost
are the metadata servers' 410 wakeups a second each. A profile of `up` and `down` is flat: opening the stores has 6%, clearing the log segments 5%,
creating threads 5%. So the product has no single waste to remove, and fewer threads would only test a configuration that nobody deploys.

## What changed

**More workers:** 25 and 5. Nine workers used under 5 cores on average. 25 leave half of the machine idle, as slack for the tests that assert a latency.

**Each worker is a session.** With autogroup scheduling, which Debian enables, the CPU is divided among sessions first. `firn cluster` makes each server
a session, but all workers, their threads and their `firn` commands were one. On a busy machine all callers together thus had the share of one server.
This is from the scheduler's rules; its effect on failures was not measured.

**Each worker has its own mounts and network.** Before, a test's container copied the FUSE mounts of all other tests, and a stopped cluster or a probed
free port could lose its port to another test. No failure is known to have had these causes, but their rate grows with the number of workers.

**One tmpfs for the run.** 25 clusters would otherwise queue their syncs on one disk, and the product takes a slow sync for a fault. Its size is half of the
memory, which bounds the total. A tmpfs for each cluster was rejected: a bound that is safe for 25 is too small for the largest test, and the
tiering policy reacts to a small file system. The load tests keep the disk and the default polling, so what ships is still what meets the faults.

**Long tests first.** The order by timeout knew only 40 marks. A fresh clone has no earlier durations, so those of the long tests are committed.

**clang-tidy skips foreign declarations.** Version 19 matches every check against the standard library, Abseil, RocksDB and the generated protocol
headers, and discards the findings afterwards. A plugin of 45 lines limits the traversal: 14.2 s become 6.5 s a file (two samples of 10 files), and the rest is
mostly parsing. With several hundred further checks enabled, two files gave the same 816 findings with and without it. It costs two development packages
of 71 MB and 15 CPU seconds. Checking only changed files was rejected, because a changed header can break any file.

**Three unit test programs are sharded** six ways, and lint runs beside them.

## The first whole run

Commit 9d786f11, on 32 cores at a load average of 100 to 800, of which much was other work. It failed, and it says little about an idle machine.

| Stage | Wall time | Result |
| --- | --- | --- |
| Build, from a warm compiler cache | 67 s | |
| Unit tests | 72 s | Two programs failed after unrelated changes |
| Lint beside them | 542 s | Other compilers starved it. It failed because clang-tidy guessed the fuzzers' flags from the new plugin; they are now in the compilation database |
| 2,085 system tests | 520 s | 6 failed. The tests took 11,700 s together, and 5,500 CPU seconds |

A cold build, lint and the unit tests need about 10,100 CPU seconds, or 5.3 minutes. With 8 minutes of system tests and about 5 of load tests, an idle machine should need 18 to 19. That is an estimate.

One failure came from the number of workers. A covered mount searches all processes for a descriptor, which took 2.5 s, and the read after the cover's removal joined that
search. `test_calls_fail_if_the_mount_cannot_lower_the_size` failed in 30 of 30 runs beside the suite. It now waits for the end of each search, and passed 45 of 45.

## The second whole run

On an idle machine with a warm compiler cache, 0b0196c took 1,009 s: the build 5 s, the unit tests 46 s, lint beside them 149 s, 2,139 system tests 456 s, and 62 load
tests 393 s. A cold build adds about 150 s. Two tests failed, and neither by chance.

- A `chmod` behind writes to dirty mapped pages exceeded 30 s; see `lock-queues.md`.
- The audit's `fsck` after a restore found missing chunks, because a restore now keeps partly lost files instead of removing them. The audit now deletes exactly the
  files that the report lists so, and its `fsck` sees the same set of files as before. The change had been tested with the recovery tests only.

A test that gives the servers 0.5 ms in each 150 ms failed twice on an overloaded machine, where they got no core in that time. It now runs with the load tests.

## Rejected

| Option | Why |
| --- | --- |
| Own cores for each worker | 25 workers would get one core each. A start needs 1.4 CPU seconds in 0.4 s, and one core hides the races between threads. The servers would also keep the thread counts of 32 cores, because `hardware_concurrency` ignores the affinity. Sessions already share the CPU fairly |
| Lint beside the system tests, at idle priority | With autogroups a priority counts only within its session, so lint would compete with the servers as an equal |
| Lint beside the build | Both saturate the CPU, so nothing is gained, and the memory doubles |

## Sleeps

Of the 284 calls of `time.sleep`, most are the duration of a fault, random jitter, or a documented bound that the test then asserts, such as the 1 s after
which every shard knows a quota. Replacing those by polling would weaken the tests. Where a sleep stood for "the call has blocked by now",
`start_blocking_call` first waits until the thread's wait channel is in the kernel. The sleep stays after it, because the first wait can be a lookup
before the lock. `TimedCalls` does the same.

Eleven sleeps wait for the storage nodes to record a shard's position (`POSITION_DELAY`). No status shows that yet. The leader knows each node's claim, so a
count in `ShardStatus` would do.

## CPU starvation as a fault

An overloaded machine has found at least 12 bugs by accident, and the isolation above removes that accident. Two deliberate faults were built.

| Fault | For | Against |
| --- | --- | --- |
| A seeded 30% of all threads share one core with 12 busy loops, and are drawn again every 0.2 s | Delays one thread of a process while its others run | Takes a core, of perhaps two, and delays any other test's thread that is placed there. The delays depend on the kernel's scheduler |
| Each process is stopped for a seeded 1 to 300 ms after a mean of 100 ms, about 40% of the time | Needs no CPU, and is the same on every machine | Stops all threads of a process together. Cannot be combined with a test's own pauses |

The second was chosen, because one test must not disturb the others. Both tests passed 2 runs each under the first and 20 each under the second, so neither has found a bug yet.
Races between the threads of one process are left to ThreadSanitizer and to the tests that pin a caller.

## Expected failures

Two became strict after 20 of 20 runs had failed as expected: `syncfs`, and the replaced file behind `O_PATH`, which now waits until the file has been freed.

## What reaches another test

A whole run shows a load average of 200, which was taken for an overload of its own making. But that figure counts each thread that waits for a kernel lock, and several tests queue 150 to 800. Three samples
during a run beside other work had 364 to 561 such threads, and 96 to 152 runnable ones. That run's 2,473 tests used 10,100 CPU seconds in 1,270 s, or 8 of 32 cores. The median test used 2.7 s, about half of it
for the start of its cluster. The 30 largest had 19% of the total, and the first six are load tests. So no polling is worth removing. These did cross between tests:

| Path | Change |
| --- | --- |
| A throttled server runs for 0.5 to 20 ms of wall time in each cycle, which it can spend waiting for a core. Beside 24 busy loops on 4 cores, none of 200 `mkdir` calls succeeded, in 6 of 6 runs | Its session has nice -20 meanwhile. Beside the same loops, 31 to 63 succeeded in each of 6 runs. The cycles are unchanged |
| All tests that starve a caller put their busy loops on the last core | Each worker has its own |
| `timeout` left its busy loop running for good, probably after a SIGTERM just after its `fork` | The loop ends by itself, and has no wrapper |
| With a `pid_max` of 32,768, a run can reuse a pid within one test. The end of a pause, a throttle or timed calls signalled a pid whose process the test might have killed | They use a pidfd. No failure is known to have had this cause |

A PID namespace for each worker would also shorten the mounts' searches of all threads. It was not built: the worker itself must be inside it, and it would change the setting of every test.

The next whole run passed in 1,511 s, again beside other work. Its first stage used 6,900 CPU seconds in 600 s, or 12 cores. In its later part, 60 to 290 threads were runnable and mostly under 70 waited for a lock.
So those waits explain the load average only while the tests of queues run. The suite's own peaks have not been measured on an idle machine.
