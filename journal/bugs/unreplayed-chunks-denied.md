# A node denied having the chunks of a segment that it could not replay

**Found by** a model's independent test of the change that lets a data node start with an unreadable segment.

**Symptom.** The drain and the removal of such a node succeeded, and a file whose only replica was in that segment gave `EIO`. With two such nodes, the third
never fetched its replica.

**Cause.** The index lacked those chunks, so reads gave `NOT_FOUND`, which a repair takes as final.

**Fix.** Until every segment is replayed, the read of an unknown chunk gives `IO_ERROR`, which is retried.

**Cost.** While a segment stays unreadable, no chunk counts as lost if this node may have it. Removing the segment's file ends that.

**Test.** `test_deferred_replay.py`
