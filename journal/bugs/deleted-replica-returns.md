# A deleted replica returned after a restart

**Found by** a model's reading of the write-ahead log, and then shown on the real programs.

**Symptom.** A metadata node that restarted after a replica had moved away had that replica again, with its old term and an empty store, until it deleted it once more.
By the code, `accept-history` could have taken it for a usable former replica, and its records could have hidden those of a later replica of the same shard.

**Cause.** Recovery kept a group and its term after its deletion record. It also replays spare segments, of which the newest were removed first, so a group's
records could outlive that record.

**Fix.** Recovery forgets the group at its deletion record. The oldest spare is removed first, after its header has been zeroed and synced; no later spare is reused
meanwhile. Ignoring the segments before a gap in the sequence was rejected, because a corrupt header leaves such a gap too.

**Cost.** One small synced write for each surplus segment. A log that needs a new segment just then waits for it.

**Test.** `test_deleted_replicas.py`
