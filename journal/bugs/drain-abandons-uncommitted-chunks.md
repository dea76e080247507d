# A drain abandoned chunks that were committed later

- **Found by:** an independent model-written test of the fast tier.
- **Shown by:** All data nodes were replaced beside a paused mount or a running restore, after a cold start or 8 s of silence. The `fsync` or the restore
  succeeded, and the file gave `EIO`.
- **Cause:** Only its holders' reports kept the placement of an uncommitted chunk.
- **Fix:** The shards fence a placement before it is dropped, from feature level 10 on, and a long restore checks its chunks. See [the design](../uncommitted-chunks.md).
- **Cost:** A restore that has outlasted its placement starts again. One of over 3 s reads 64 KiB of each chunk.
- **Test:** `UncommittedChunkTest`, `PlannerTest.EarlierPlacementStaysUntilAllNodesHaveSeenItsFence`.
