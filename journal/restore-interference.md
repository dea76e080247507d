# What a restore costs the main job

2027-01-08. The problem: the first 5 s after the restore was queued had a p99 of 11 to 14 ms at only 4,000 operations a
second, and at 12,000 the p99 was 1.35 times that without a restore. Idle machine, standard size. A temporary build read
its switches from shared memory, so variants could alternate between the steps of one run.

## The first seconds: the release, not the restore

My guesses were cold caches, the claims, and the comparison of inventories after the restart. `/sys/block/*/stat` showed
instead that the disk discarded 12 GiB in the first 4 s, with two discards in flight all the time. These are the three
replicas of the dataset that the benchmark has just released. On ext4 with `discard` and no journal, `unlink` issues them
itself, and the logs' syncs wait behind them. A large release or removal under load would do the same.

p99 in ms of the first five steps, 1.5 s each at 4,000/s; one run each:

| Variant | Discards | p99 | Kept |
| --- | --- | --- | --- |
| Before | 3,600 MiB/s for 3.5 s | 11.9, 17.1, 11.2, 5.9, 5.4 | |
| Control: the benchmark waits 10 s before it queues the restore | none | 7.3, 4.7, 4.8, 5.4, 4.5 | no: it hides the cause |
| After each unlink, a data node pauses 9 times as long as it took | 520 MiB/s | 8.0, 5.7, 5.8, 5.4, 4.9 | yes |

The third run also had jemalloc's `oversize_threshold:0`, which was not kept. The price of pacing is that space returns
later. So a pass paces for 25 s at most, and not at all if less than 32 GiB is free. The archive's volumes are not paced.

## The steady cost

p99 in ms at 12,000/s: the median of 4 or 5 steps of 1.5 s, with the variants in rotation. Steps of one variant differ by
up to a factor of 2 or more, so only a large effect would show. In run 2 the host delayed the CPUs five times as much.

| Variant | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Unchanged | 7.46 | 8.45 | 6.94 |
| Control: the benchmark does not poll `firn status` | 6.83 | | 7.02 |
| Control: data nodes neither write back nor sync | 6.04 | | 6.60 |
| Chunks in slices of 64 KiB, 0.3 ms apart | 7.05 | | 5.99 |
| Slices of 128 KiB, 1 ms apart | | | 7.15 |
| Aligned slices of 256 KiB / the same 1.5 ms apart | | 9.56 / 8.62 | |
| No slices | 7.03 | | |
| Slices with `O_DIRECT` | | 7.80 | |
| Small chunks wait 30 ms for their group | | 8.33 | |
| Idle I/O priority for data nodes, movers and the archive | 6.41 | | 6.33 |
| `SCHED_IDLE` for them | 5.96 | | 7.02 |
| Completions batched for 50 ms, and a fifth of the idle claims | 6.17 | | 7.36 |
| Both controls and the last two variants together | | 8.92 | |
| After the restore has ended | 5.47 | 4.66 | 4.33 |

**The measured limit:** with no chunk reaching the disk at all, the p99 falls by 5 to 19%, and stays at 1.10 to 1.52 times
that after the restore. So no schedule of the chunk writes reliably reaches 1.2, and no other single cause stands out.
The last row flatters the case without a restore: it comes last, and the p99 also fell during the restore.

None was kept for this purpose. Idle I/O priority gained 9 to 14% in both runs, which is within the spread, and would let
any other writer on the disk starve a blocked reader. Batched completions would delay that reader by 50 ms. The gain of
slices in `main-job-speed.md`, from one run at 16,000/s, did not reproduce at this rate.

## The full runs did not confirm the gain of pacing

At `aefb571` the first 5 s at 4,000/s had a p99 of 27.6, 10.6 and 16.6 ms, and the next step, 10,000/s, had 72.5, 8.37 and
44.0 ms, against 5.6 to 7.1 ms at `f88b9c1`. The unchanged baseline was also worse on this host, and held no step in two
runs. Pacing may have spread the delay over more steps. It was not run against an unpaced build there.
