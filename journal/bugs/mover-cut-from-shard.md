# Open: a mover that cannot reach one shard keeps getting its restores

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** With five metadata nodes, one mover was cut off from the three voters of one shard. A read of a released
  file of that shard had no result after 60 s, although the other mover was idle. `firn status` exited with 0.
- **Cause (from reading):** `LinkMonitor` probes only data and archive nodes. A failed claim looks like an empty one
  (`RunClaim` in `claim_tracker.cc`), so the job ends with success, and `ChooseMover` takes the same mover again.
- **Proposed fix:** Report failed claims in the poll, and choose another mover for a demand that an assignment has left
  unchanged.
- **Elsewhere:** Archives use the same choice.
- **Test:** `test_restore_avoids_a_mover_that_cannot_reach_its_shard`.
