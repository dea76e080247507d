# Overwritten bytes filled the disks below the high watermark

**Found by** a model's independent test of the core.

**Symptom.** With 45% of each file overwritten, the data disks were full at a usage of 68%. The policy released nothing, and
writes failed for good.

**Cause.** The usage counts live bytes, while partly used chunks keep up to three times that.

**Fix.** Movers report the bytes of all chunks. What exceeds the highest usage of the last 3 to 6 s counts toward the watermarks
and the writers' rate; the maximum keeps a removal whose chunks are still being freed from starting releases. It refuses no
restore. It is ignored while a recovery retains chunks, because releases then free nothing and the policy would empty the tier.

The disks' free space would be the simpler measure. But other data on them would then make the policy release every file without
freeing enough.

**Cost.** Each mover asks each data node once a second while the tier is over a quarter full, now also with a configured capacity.

**Test.** `test_uncounted_chunks.py::test_policy_frees_disks_that_overwritten_bytes_have_filled`.
