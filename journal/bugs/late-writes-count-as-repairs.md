# A late write counted as a pending repair

**Found by** `test_history_under_faults_has_no_violation`, which failed in 1 of 40 runs at a load average of 130: a wiped data node
seemed to need 37 s to recover, so too few faults were injected.

**Wrong guess:** a slow repair. A log of every status during the recovery showed the wiped node's 316 chunks repaired before the first sample.
For the next 4 s, `pending_repairs` moved between 1 and 36 while `chunks_repaired` stood still, also on a node that had not been wiped.

**Cause.** A writer commits once two replicas have a chunk. If the chunk's event reaches the third node before the write does, that node
schedules a repair in 2 s. The write's arrival did not cancel it. One late write in every 2 s, on any node, therefore kept the count above 0
for as long as the load lasted. A drain waits for the same count. The run of 37 s itself had no such log, so that this was its cause is inferred.

**Fix.** A stored chunk that is intact cancels its queued repair. This costs one lookup in the queue for each write.

**Test.** `ChunkRepairTest.WriteThatArrivesAfterTheCommitLeavesNoPendingRepair`. The audit test is unchanged.
