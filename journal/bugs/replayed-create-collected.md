# A file was collected before its create was replayed

**Found by** a model's independent reading of the failover path.

**Symptom.** Not seen on real processes. If the reply to a create was lost in a failover and another mount unlinked the file,
the repeated create returned a handle of a file that no longer existed.

**Cause.** The client attached to the new leader without that handle, whose FID it did not know yet, so the orphan had no
handle.

**Fix.** An attach lists the creates that have no reply yet, and the leader takes their FIDs from the stored replies.

**Cost.** None known.

**Tests.** `SessionTest.FileStaysOpenIfItIsUnlinkedBeforeItsCreateIsReplayed`, in the simulator.
