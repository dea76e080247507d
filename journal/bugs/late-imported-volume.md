# An imported copy stayed bad after its volume had returned

**Found by:** a model's independent test of the operator's procedures.

**How it showed:** After one start without `imported/`, `firn fsck` reported the copy until the scrubber reached it.

**Cause:** Only the scrubber cleared the mark that a missing volume had set.

**Fix:** The record keeps that reason, and the next check of the volume's size clears it.

**Cost:** None.

**Test:** `test_operator_procedures.py::test_imported_copy_is_intact_after_its_volume_returns`
