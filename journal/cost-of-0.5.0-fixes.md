# What the fixes after 0.4.0 cost the main job

Commits 0564b1c7 and ef1fbf86 ran alternately, three times each, on an otherwise idle machine with 32 cores. Each run waited at most 1.6 s for the host's CPUs in all.

```sh
bench/campaign --no-restore --bytes 64MiB --rate 8000,14000 --duration 30s
```

| 4 mounts, 14,000 operations a second for 15 s | 0.4.0 | With the fixes |
| --- | --- | --- |
| p50 | 0.97; 0.90; 0.93 ms | 1.49; 1.42; 1.40 ms |
| p99 | 10.8; 10.4; 7.6 ms | 45.9; 16.1; 13.9 ms |
| p50 of a `rename` | 2.21; 2.07; 2.14 ms | 3.44; 3.38; 3.31 ms |
| A mutation in the server | 729; 668; 680 us | 1,136; 1,106; 1,085 us |
| FUSE requests for each operation | 7.2; 7.1; 7.2 | 11.3 each time |
| RPCs for each operation | 2.0 | 2.0 |
| CPU time for each operation, polling included | 1,721; 1,729; 1,742 us | 1,834; 1,839; 1,830 us |

Two fixes probably explain it; neither was timed alone. The [comparison of outcomes](outcome-comparison.md) adds a round trip to each mutation, which a rename makes under the kernel's locks. And names in
private directories are no longer cached, which adds 2.1 lookups and 2.2 requests for an ACL in this tree. Neither the held rate nor a run with a restore was measured.
