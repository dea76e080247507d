# Uploads in 64 KiB segments overflow a slow link's queue

**Fixed** by a timeout that follows the round trip; see `../recall-timeouts.md`. **Found by** failures of `test_close_succeeds_beside_frequent_stats` in 1 to 4% of its runs.

**Symptom.** Beside an upload at 10 Mbit/s, another mount's `stat` misses a buffered write.

**Cause.** The test's link had the MTU of loopback. While TCP's round-trip time is below 40 ms, `SendLimiter` allows each connection two
segments beyond its window. One such segment takes up to 52 ms on that link, so TCP also retransmits segments that are only queued. The queue of
0.5 s then overflows at the start of the upload. That a dropped poll causes the failure is inferred: none of the traced runs failed.

| MTU | Runs with dropped packets | Retransmitted in a run | Longest queue |
| --- | --- | --- | --- |
| 65536 | 9 of 26 | 180 to 710 KB | 0.5 s, the limit |
| 1500 | 0 of 32 | Up to 26 KB | 0.22 to 0.48 s |

**Options.** A smaller margin was not built: on loopback, uploads would wait for delayed acknowledgements. At an MTU of 1500 the
queue still exceeds the limiter's target of 0.1 s, for an unknown reason.

**Test.** `test_close_succeeds_beside_frequent_stats` runs at both MTUs.
