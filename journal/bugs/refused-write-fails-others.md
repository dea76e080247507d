# One refused write failed other descriptors

**Found by** a model's independent test of the mount.

**How it showed.** After one write had got `EDQUOT`, overwrites through other descriptors failed, and a mapping's stores were
dropped without an error.

**Cause.** Each refused commit counted as a loss for all handles of the file, and refused their writes and writebacks.

**Fix.** A batch records the handles whose successful writes it holds. A batch without any fails only the write that waits for it.
Otherwise only those handles' writes are refused, and never a writeback. Every handle's `fsync` still returns the loss.

**Cost.** Near a quota or a full tier, the earlier writes are committed apart from the one that may not fit.

**Test.** `test_write_errors.py::test_refused_write_does_not_affect_other_descriptors_and_mappings`.
