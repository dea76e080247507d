# Variants of the request path, and the stalls

2027-01-08. Continues `request-path.md`. A 32-core VM that ran nothing else, `campaign --no-restore --files 3000 --bytes 16MiB`.
A temporary build read its variant from a shared memory page, so that variants took turns in random order, in steps of 2 s on one cluster.
No answer was wrong in any run. Latencies are in ms. A percentage in parentheses is the steal time of that step, given from 2% up in
`restore-writes.md` and from 3% up here. **Steps this short compare variants. They do not show that a rate is held.**

## Each variant by itself

| Variant, three runs | p99 at 20,000/s | p50 / p99 at 28,000/s |
| --- | --- | --- |
| Unchanged | 14.2, 7.1, 41 (3%) | 48/559, 30/540, 1.5/383 |
| Two-round commit | 12.2, 759, 15.8 | 106/739 (6%), 3.6/474, 81/557 |
| Spinning instead of `sched_yield` | 11.9, 10.9, 189 (6%) | 299/993 (7%), 17/559, 73/631 |
| Polling threads at nice -15 | 11.8, 7.7, 9.5 | 41/533, 256/740 (3%), 2.5/468 |
| Both | 47 (3%), 8.0, 129 | 82/709, 28/538, 16/564 |
| Sends are not offloaded | 98 (5%), 10.2, 13.9 | 9.2/609, 6.6/639, 100/604 |
| No output threads on metadata nodes | 545, 27, 15.3 | 1.7/145, 177/692, 1.4/473 |
| Polling for a quarter as long | 34, 819, 306 | 33/659, 304/682, 8.6/653 |
| One sleep after a slow yield, no suspension | 61, 69 (3%), 6.9 | 120/799, 1.6/394, 1.9/464 |
| Polling is never suspended | 15.2, 8.3, 8.6 | 1.7/258, 1.8/309, 1.6/364 |
| The same, at nice -15 | 7.2, 8.4, 6.3 | 1.6/205, 934/1,819, 31/564 |
| The same, without those output threads | 924, 6.2, 978 | 234/689 (3%), 1.4/152, 3.5/481 |
| Spinning at nice -15, without those output threads | 11.5, 11.8, 30 (3%) | 18/566, 211/767, 320/698 |
| A time slice of 100 us for polling threads | 12.8, 8.1, 7.2 | 1.9/416, 1.4/82, 2.9/395 |

These need a new cluster each, so they have their own baseline:

| Variant, three runs | p99 at 20,000/s | p50 / p99 at 28,000/s |
| --- | --- | --- |
| Unchanged | 115 (5%), 7.6, 7.0 | 63/727 (9%), 1.5/105, 1.4/35 |
| A create waits in its `OPEN`, without the check for `mknod(2)` that it would need | 17.9 (5%), 6.4, 7.8 | 42/550 (6%), 1.5/54, 36/510 |
| A third thread of the mount reads `/dev/fuse` | 15.7 (4%), 98, 7.5 | 21/513 (3%), 1.7/452, 2.6/446 |

None is kept. The create in `OPEN` shows no gain even as an upper bound. The third thread adds a poller, and polling was suspended more often.

## The candidates again

Two steps for each cell. Runs 1 and 2 had up to 43% of steal time, with p99s of 7 to 2,249 ms in no order. Run 3 had none:

| | p99 at 21,000/s | p99 at 26,000/s |
| --- | --- | --- |
| Unchanged | 5.8, 6.2 | 461, 8.3 |
| Slice of 100 us | 4.8, 5.0 | 9.0, 9.1 |
| Never suspended | 5.3, 5.5 | 8.1, 12.0 |
| Both | 6.0, 4.4 | 32, 14.0 |
| Two-round commit | 6.6, 7.3 | 12.6, 22 |

The one-round commit lowers the p99 by about 14% at 21,000/s in this run, and was no worse in the first series, so it stays.

A yield gives up the rest of a slice of 2.8 ms, which would explain why a short slice helps. `sched_setattr` sets one without privilege from Linux 6.12.
But the series that was to confirm it, 21 steps of each at 26,000/s, had 3 to 31% of steal time, and a p99 of 555 to 1,714 ms in every step of both.
A last series at 25,000/s favors it again. Its steps with at most 5% of steal time had these p99s; all others had 726 to 2,207 ms:

| Series | Variant | p99 |
| --- | --- | --- |
| One cluster | Unchanged | 164, 410, 166, 604, 358 |
| | Slice of 100 us | 84, 55, 79, 149, 48, 253 |
| A cluster each | Unchanged | 427, 91, 18.1, 14.8, 64 |
| | A create waits in its `OPEN` | 316, 56, 61, 40 |
| | A third thread | 372, 168, 710, 585 |

The short slice is in the product, because it was better in three series and worse in none. These builds predate the rule that pollers leave
half of the cores free, which needs 16 awake threads in one process here. On 8 cores the two were not measured together. Never suspending would waste a machine whose cores are shared.

## What a stall is

A trace of every mutation, log write and long iteration of a loop showed two causes.

- **The host.** With steal time a log write takes 1 to 2.7 ms instead of 0.33, a mutation 3 to 10 ms instead of 1.3, and throughput falls to 5,000 to 14,000/s.
- **One pause, without steal time.** Mutations took over 20 ms while log writes stayed at 0.33 ms and no loop ran long. That fits a thread
  that lost its core while it polled; I did not see which. The busiest directory was then 88 to 99% occupied, and throughput halved for 400 ms.

Stalls also occur with no suspension of polling and with hardly any wait for an output thread, so I was wrong that either causes them.
After an overloaded step only renames between directories are left, so the callers queue on the mount's rename lock.

## The roofline against the result

At 26,000/s without steal time a mutation takes 1.3 ms and its lookups 0.4 ms, and a rename between directories 2.3 ms and 0.8 ms (the lookups are from disturbed runs).
A mount makes 230 such renames a second, so its rename lock is over 70% occupied before any wait for a directory. Mutations alone occupy the busiest directory 50 to 75% of the time.
A mount's backlog drained at about 300 such renames a second, which is 34,000 operations/s: the saturation. A p99 of 10 ms ends near 26,000/s.

The floor of a commit is 1.5 log cycles, or 0.5 ms. 36,000/s needs a mutation near 0.9 ms. No variant of scheduling came near that.
