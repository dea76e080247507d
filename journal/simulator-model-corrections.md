# Two seeds that the simulator's model refused wrongly

Both are from 8,000 new seeds of feb7e15. With the corrections they pass on that commit.

| Seed | Report | Cause | Correction |
| --- | --- | --- | --- |
| 201644 | A file was released with the archive copy of other content | Near a quota, a write waits for its commit. Its client was cut off, another client's write to some of its bytes was applied, and the shard then stored only the other bytes. The two calls overlap, so both orders are right, but the model knew only the order of the commits | For a write that has not returned, the model takes the order that its commit names. A write that has returned is checked as before |
| 202580 | Stale attributes | A relocation of chunks lowered `replaced_bytes` and revoked no lease. No program sees that counter | The comparison omits it |
