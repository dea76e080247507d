# The data disks still filled below the high watermark

**Found by** a model's independent test of the core.

**Symptom.** Writes failed with `ENOSPC` while the policy released nothing: on shared disks with a configured capacity and many overwritten bytes, and
with a high watermark of 90% and a tenth of the small files deleted.

**Cause.** The stored bytes were scaled to the capacity by the disks' whole size, although other data had part of it. And segments that are less
than an eighth dead are never compacted, but their dead bytes counted nowhere.

**Fix.** The scale is that of the space which Firn can use: what it stores, plus what is available. The index sums the dead bytes of those segments,
and they count as stored. The dead bytes of other segments do not, because they are about to be freed.

**Cost.** One field in a segment's record. A segment of 0.2.0 counts once it next loses a chunk.

**Test.** `test_tier_below_watermark.py`
