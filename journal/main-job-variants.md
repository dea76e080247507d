# Ten variants at the standard size

2027-01-10. Follows `main-job-tail.md`, whose figures came from 2,000 to 8,000 files. With the standard 20,000 files and 4 GiB the restore writes about 100 MB/s to the logs' disk,
and a mutation takes 1.0 to 1.5 ms in the server instead of 0.65 ms. The question was whether a setting could win that back. **None gained beyond the noise, and none was kept.**

## Method

Clusters with equal settings differ more than most variants do, and so do consecutive minutes on a shared host. So a temporary build chose the variant from the clock:
all processes switched together every 400 ms, through 13 slots. The benchmark assigned each call to the slot of its arrival, and dropped each slot's first 110 ms.
A run of 70 s gives each variant 13 slots. Two slots of the cycle were unchanged, which shows the noise; a third absorbed the backlog of the row without chunk writes.

A VM with 32 AMD EPYC cores and Linux 6.18; 20,000 files and 3 GiB, a restore, 16 blocked readers, and a random seed for each run. The virtual CPUs waited 5 to 22 s for the host.
Cells give the medians of the slots' p50 and p99, in ms. A median of slots hides rare stalls, so it is lower than the p99 of a step. The order of the slots was fixed, so a bad variant may have harmed the next.

| Variant | 4 mounts, 15,000/s: run 1 | Run 2 | 32 mounts, 10,000/s: run 1 | Run 2 |
| --- | --- | --- | --- | --- |
| Unchanged | 1.24/11.1 | 1.27/11.2 | 2.29/9.4 | 2.73/15.7 |
| Unchanged | 1.28/15.9 | 1.40/11.0 | 2.34/9.3 | 2.58/16.4 |
| One reader thread, not two | 1.40/11.3 | 1.50/11.1 | 2.45/10.6 | 2.63/18.3 |
| Chunks in slices of 64 KiB, 200 us apart | 1.29/10.6 | 1.24/14.6 | 2.41/10.8 | 2.68/17.0 |
| Slices of 64 KiB in the idle I/O class | 1.33/8.6 | 1.23/8.2 | 2.52/10.2 | 2.75/19.8 |
| Control: no chunk is written | 1.30/11.5 | 1.23/6.7 | 2.44/9.6 | 2.72/15.6 |
| Every loop polls for its first 100 us at the raised load limit | 1.31/9.3 | 1.25/8.5 | 2.51/12.1 | 2.96/19.4 |
| The same for 250 us | 1.20/7.6 | 1.39/10.5 | 2.57/14.2 | 3.59/30.7 |
| The same for 100 us, and no thread polls longer | 1.60/18.3 | 1.56/13.4 | 2.36/10.6 | 2.77/16.0 |
| No direct connections: I/O threads do the shards' TLS and framing | 2.14/26.7 | 2.29/47.0 | 2.93/12.2 | 2.74/11.1 |
| The mount's loop takes 1 to 3 requests between its network events, not 16 | 1.26/9.7 | 1.25/9.3 | 2.39/11.6 | 2.86/20.4 |
| Control: the benchmark does not poll `firn status` | 1.13/8.7 | 1.33/9.8 | 2.33/9.2 | 2.77/17.3 |

## Wrong guesses

- **The chunks on the logs' disk explain the slower commits.** Without any chunk write the p50 was unchanged in all four runs, and the p99 fell in one. The idle I/O class looks
  better with 4 mounts, but in run 1 it beats that control, so that is noise. It could also starve an `fsync`.
- **A mount that waits 100 us for the caller's next request saves a wakeup.** With 32 mounts it made the p50 and the p99 worse in both runs, and 250 us more so.
  With 4 mounts it may lower the p99 by a fifth. The threads that poll probably take cores from the busiest shard.
- **TLS and framing belong off the busiest shard's loop.** With 4 mounts the two further hops raise the p50 by 70 to 80%. With 32 it lost in run 1 and won in run 2, whose mean mutation took 2.8 ms
  against 1.5 ms. That fits a seed that puts several busy directories on one shard, but I did not record the shards' loads.
- **A queue of 20,000 restores causes long turns of the loops.** A profile on a loaded machine showed none in the scheduler. The longest, up to 9.5 ms there, applied batches of log entries.

## Not built

| Option | Why not |
| --- | --- |
| A shard sends its clients back to the I/O threads while its loop is saturated | The one lead above, from one run, and 11.1 ms still misses the limit. It needs a new frame and a measure of the loop's load |
| The profile-guided build | 12% of a loop's user time (`request-cost.md`), which this method cannot switch and separate runs cannot resolve. It needs two builds and a running cluster, or a committed profile that goes stale |
| A rename's lookups outside its lock | The kernel sends them with the lock held. `contended-directories.md` has the ways to answer them locally, and why each is unsafe or slower |
| Hash tables that grow in steps | A table doubles a few times in a run, for about 4 ms each. By estimate that delays far under 1% of the calls |
