# The main benchmark: open loop, and every answer checked

2027-01-07. The number that matters is a rate at a p99, so the generator must not slow down with the system, must not be
the bottleneck, and must know the right answer to each call.

## Arrivals without a dispatcher

| Option | Why not |
| --- | --- |
| A dispatcher thread and a queue | A second cross-core wakeup for each operation, and one thread that must keep a 10 us rhythm. |
| One Poisson process for each worker | A slow call delays that worker's next arrivals while other workers idle, which inflates the p99. |
| **Workers reserve arrivals from one atomic counter** | Chosen. It is one queue with many servers, at one atomic addition and one timer for each operation. |

Only the third was built. On tmpfs, 32 cores, 512 threads: 100,000/s at a p99 of 0.25 ms, and 300,000/s at 0.48 ms.
About 0.07 ms of each median is the timer's wakeup, which the report shows as `start delay`.

As a cross-check, default MooseFS through 4 mounts (64 MiB dataset, steps of 3 s, machine shared with compilers) held
12,307/s. An earlier, unrelated generator had found about 12,000/s. In the same run 11,815/s missed and 12,307/s held:
short steps are noisy near the knee. So the search widens its bracket again instead of trusting one miss, and a figure
for the documentation should be confirmed at a fixed rate.

## One right answer

Recording a concurrent history and checking it for linearizability costs too much at 6 million operations. Instead an
operation takes its files out of the model while it runs. Calls still collide on directories, leases and the restore,
but never on a name. The price: the benchmark never sees a stat that races a rename of the same file. The system tests
and the simulator cover that.

A wrong guess: MooseFS was expected to give stale answers. It gave none in these runs, presumably because the mix never
changes the size of a file and only its attributes are cached, not its name.

## Surviving a crash

The first plan saved the model to a file for a later check. It is simpler for the benchmark to outlive the cluster. The
trap is the moment between the unmount of a dead mount and its restart: an absolute path then reaches the empty directory
underneath and gets a believable `ENOENT`. All calls are therefore relative to a descriptor of the mount point, which
keeps failing with `ENOTCONN`. A failed mutation becomes a pair of alternatives, and one name decides between them at
the end; a half-applied rename matches neither.

## Not shortening the restore

With unlinks aimed at released files at a fixed share, a faster file system would delete its dataset and finish the
restore sooner. Removals of dataset files therefore follow the clock: 5% over the measurement at any rate.

## A stricter held rate, and a realistic caller

2027-01-08. The held rate was the best of many steps of 5 s, even if a lower one had missed. That rewards luck: one binary
"held" 11,000, 18,000 and 14,000/s in three runs. Now a rate counts only after 30 s at that rate.

The load also ran as root below directories of mode 0755, with nobody waiting for a restore. It now has 16 blocked
readers, and its caller is a member of the group that owns two levels of mode 0750. Idle machine, 4,000 files, steps of 3 s,
three alternating runs, before any speed work:

| p99 in ms | Root, 0755 | Group member, two levels of 0750 |
| --- | --- | --- |
| Firn at 4,000/s | 5.1, 4.6, 4.2 | 10.3, 7.9, 7.9 |
| Firn at 8,000/s | 3.9, 4.1, 3.8 | 79, 53, 335 |
| Default MooseFS at 20,000/s | 9.0, 9.2, 8.5 | 2.9, 2.5, 2.7 |
| Default MooseFS at 24,000/s | 548, 665, 577 | 3.5, 3.1, 3.6 |

Two surprises. Firn lost two thirds of its rate: it read the caller's groups from `/proc` for each request, and the kernel may
not cache a name below a directory that not everyone can search. And MooseFS got *faster*, so every earlier ratio
understated the peer. The likely cause, not checked, is that it caches the groups of ordinary users but not root's.
