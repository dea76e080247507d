# A restore waited without limit for a disk that hung

**Found by:** a model's independent test of the core.

**How it showed:** With reads of one node's volumes blocked, a restore stayed in its first attempt, beside a good second copy.

**Cause:** The mover repeats a transfer for as long as the drive's lease is renewed, and only the network was probed.

**Fix:** The node reports a disk operation that has been pending for 10 s. The scheduler aborts its assignments once, and treats
it as slow.

**Rejected and left:** A timeout in the mover cannot tell a hung disk from many seeks or a slow link.

**Cost:** One sync of over 10 s aborts the node's running transfers.

**Test:** `test_restore_progress.py::test_restore_uses_the_other_copy_if_reads_hang`
