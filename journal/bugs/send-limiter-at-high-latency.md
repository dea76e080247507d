# The send limiter made writes fail on links with a high latency

**Found by** a model's independent test of the fix in `stat-fails-healthy-writer.md`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a round trip of 300 ms, another mount's `stat` made an uploader's `close` give `ETIMEDOUT` | The target of two round trips and 100 ms allowed a queue of 400 ms, and the window overshot it, so polls were late | Up to 400 ms, the target is one round trip and 100 ms. The window doubles only before it has met a queue |
| After the round trip had risen to 1 s, a write to a shared file gave `ETIMEDOUT` | TCP's outdated minimum kept the limit in force. Probes and the growth from 16 KiB then took over 10 s | After a pause or a round without a queue, and while all rounds take a similar time above 600 ms, the window grows fourfold without probes, to 1 MiB |
| At 300 ms, that `close` still failed in some runs | A queue of 100 ms made a poll time out | After two polls that were 200 ms late, the margin is 600 ms instead of 400 |
| A `close` whose uploads took almost exactly 20 s gave `ETIMEDOUT` | Only a running upload extended its wait | The commit gets 5 s from the end of the last upload |

Removing the limiter would have brought back the failed `close` on a saturated link. Lifting the limit after one slow probe had failed
earlier, because a queue or a loss lifted it too. A fast start only after a pause missed a rise within 1 s of the previous upload. One from 400 ms
could take the other connections' queue at 300 ms for latency.

**Cost.** A fast start can add 1 MiB to a queue that others keep at a constant length above 600 ms. A mount with a round trip of over 200 ms notices
a silent leader 200 ms later. The table was measured with the first version of the first two fixes.

| Round trip; one run each, on an overloaded machine | First 4 MiB to a shared file, before | After | 16 MiB, before | After |
| --- | --- | --- | --- | --- |
| 150 ms | 4.2 s | 3.9 s | 3.9 s | 3.3 s |
| 300 ms | 9.8 s | 12.3 s | 7.7 s | 6.9 s |
| 380 ms | 14.5 s | 14.6 s | 8.2 s | 10.0 s |

**Tests.** `test_high_latency_links.py`.
