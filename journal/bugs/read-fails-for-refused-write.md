# A read failed with the error of another descriptor's write

**Found by** the simulator, with seeds 106480 and 108095.

**Symptom.** A read of a file that existed gave `ESTALE`.

**Cause.** The read had waited for its mount's buffer, whose late commit the shard refused, and returned that error. A read a moment later succeeded.

**Fix.** As for a quota, only the writer's descriptor reports the refusal.

**Test.** `CoherentWriteTest.ReadSucceedsAfterARefusedCommit`.
