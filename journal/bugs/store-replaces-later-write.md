# A mapped store replaced another mount's later write

**Found by** an independent model-written test of the mount, without any fault.

**Symptom.** A stored "AAAA" into a mapping. B then overwrote those bytes or punched a hole, and called `fsync`. The file had "AAAA".

**Cause.** B's commit made A's kernel write the dirty page, and that writeback did not know B's range.

**Fix and cost.** See [the design](../outdated-dirty-pages.md).

**Tests.** `test_stores_beside_later_changes.py`, `page_comparison_test.cc` and `recent_change_table_test.cc`.
