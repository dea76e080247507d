# A merged writeback undid a direct write

**Found by** an independent model-written test of the mount, without any fault.

**Symptom.** Beside scattered stores into a mapping, the bytes of an fsynced `O_DIRECT` write returned to their previous values.

**Cause.** A merge reads the file, and commits the whole span with the version that it has read. That version protects only other clients' changes, and a write of the same mount could be buffered during the read.

**Fix.** A merge is abandoned if any write or hole of this mount overlaps it at any time (`RunningWrites`). Not advancing the merge's version, as first proposed, is not enough: the shard ignores a client's own changes if the file has a history.

**Cost.** Such a writeback commits its ranges one by one.

**Test.** `test_merges_beside_direct_writes.py`. 150 seeds of `firn_mount_sim --mappings` do not find it.
