# Chunks that were removed during a dispute stayed for hours

**Found by** `firn_sim --backend`, in 1 of 2,000 seeds. The dispute had lasted 130 ms.

**Cause.** A disputed leader omits removals from its chunk events. Only the next inventory, up to 6 h later, found those chunks, and `firn fsck` reported them until then.

**Fix.** A data node notices the gap in the sequence. It starts an inventory at the next change of leader or the next removal that it gets, either of which can mark the end of the dispute.

| Option | Objection |
| --- | --- |
| Hold all events at the first removal | Repairs would wait for the end of the dispute too |
| Start an inventory at each gap | A long dispute would keep all data nodes listing their chunks |

**Left.** If a dispute ends under the same leader and the shard then removes nothing, the chunks still wait for the periodic inventory.

**Test.** `DivergedLeaderTest.WithheldRemovalIsFoundAfterTheDispute`.
