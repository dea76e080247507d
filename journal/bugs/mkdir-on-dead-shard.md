# A stuck shard failed `mkdir` and `stat` in healthy directories

**Found by** two models' reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `mkdir` in the root gave `ETIMEDOUT` while another shard had no majority | The client spreads new directories over all shards | After a failed prepare, the parent's shard keeps such directories itself, until the other answers a read. The call's repeat therefore succeeds |
| `stat` after a listing could fail behind an intent on another name | The prefetch of the page had the lookup's whole deadline | It has at most 1 s |

**Cost.** The first such `mkdir` on each shard takes 5 s. The directories of an outage are not spread evenly. An import still waits for its chosen shard.

**Tests.** `test_mkdir_in_a_healthy_directory_avoids_a_dead_shard` and `ScanTest.LookupSucceedsIfThePrefetchOfItsPageIsStuck`.
