# Open: a call that waits for a kernel lock in an outage takes over 30 s

**Found by** two seeds of `firn_mount_sim --split`, without takeovers. Later changes shift the seeds. A `rename` also took over 30 s in 1 of 2,000 seeds without options and in
1 of 1,000 with `--split --takeovers`; those traces were not read.

| Seed | Trace |
| --- | --- |
| 7001793 | All metadata nodes are paused three times, with gaps of 0.1 s and 2 s. A `rename` spends 15.5 s on its path in the first two pauses. It then waits for a kernel lock through the third, and sends no request that the mount could fail |
| 7002923 | A `write` holds a page's lock for 10.1 s and times out. A `sendfile` of that page sends its first request only then, and that is still unanswered 20 s later |

In both, the mount's timeouts cover only a part of the call. No fix was tried.
