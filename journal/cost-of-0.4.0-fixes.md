# What the fixes of 0.4.0 cost the main job

## Problem

The fixes of 0.3.0 cut the main job's rate to a third, and nobody noticed which one did it, because they were measured only at the end. So the
fixes of 0.4.0 were measured before any work on the request path. They include the refusal of hidden callers, the lock probe, atime, the write
limits, feature levels and the `Kernel` interface. None was meant to add a request to stat, create, rename or unlink.

## Method

11d5863 against 62f6db4, alternately, three runs each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run ends with default MooseFS
through 4 mounts. The steps last 4 s and have no restore, so they overstate what is held for 30 s.

```sh
python3 bench/compare/ladder.py firn --no-restore --files 2000 --bytes 32MiB --rate 2000,4000,6000,8000 --duration 16s
python3 bench/compare/ladder.py moosefs --mount MOOSEFS/{0..3} --allow-stale --protected-levels 2 --files 2000 --bytes 32MiB \
  --rate 8000,20000,28000 --duration 12s
```

## Result

Latencies are in milliseconds, in the order of the runs. No answer was wrong and no call failed.

| | 11d5863 | 62f6db4 | MooseFS, range of six runs |
| --- | --- | --- | --- |
| p50 at 2,000/s | 1.08, 1.17, 1.17 | 1.10, 1.15, 1.23 | |
| p50 at 6,000/s | 1.30, 1.48, 1.30 | 1.49, 1.40, 1.48 | |
| p99 at 6,000/s | 5.16, 6.01, 5.16 | 5.84, 5.48, 5.84 | |
| p50 at 8,000/s | 1.80, 2.17, 1.82 | 2.02, 1.98, 2.29 | 0.51 to 0.56 |
| p99 at 8,000/s | 7.52, 9.41, 7.54 | 12.3, 9.11, **286** | 1.72 to 1.86 |
| p99 at 28,000/s | | | 4.04 to 4.78 |
| Slowest call | 27, 32, 23 | 99, 29, **1,182** | 20 to 44 |
| Wait of the virtual CPUs, s | 0.45, 2.23, 0.77 | 1.02, 0.97, 0.83 | |

## Reading

The expectation of no cost was probably wrong. The medians overlap, but 11d5863 kept a p99 under 10 ms at 8,000/s in all three runs, and 62f6db4 in one.
The CPU time of a whole run rose by 5%, which is outside the range of 11d5863. The changes were not measured singly, and the stall of 1.2 s was not analysed.
The request path is close to saturation at that rate, so a small cost shows in the tail. It is to be replaced, and these figures are its starting point.
