# A long shortage of metadata space stopped the shard

**Found by** a model's reading of the fix in `deletions-fill-metadata-disks.md`, and reproduced with small log segments.

**Symptom.** On a disk with less free space than its store's size, all calls ended in `EAGAIN` after about 64 flushes.

**Cause.** The compaction of level 0 was postponed, and RocksDB stops all writes at 64 files there. That blocked the shard's event loop.

**Fix.** The number of those files no longer delays the writes of a shard's store.

**Option not taken.** `SetOptions` could lift the limit only during a shortage, but it writes a file, and so would wait for space itself.

**Cost.** A read checks one filter for each such file, so the shard gets slower until there is space. The same applies if compaction falls behind an
import, which used to stall instead. Not measured.

**Test.** `test_postponed_compactions.py`.
