# A recovery reported an empty imported file as lost

**Found by** a model's independent random test of rollbacks.

**Symptom.** An empty import was deleted and purged. A rollback reported it as `lost` although it could be read, and a restore removed its name.

**Cause.** An import is released even if it is empty, and each released file without a copy counted as lost.

**Fix.** Such a file becomes an ordinary empty file.

**Cost.** None.

**Test.** `test_restore_totals.py::test_empty_import_without_a_copy_is_not_lost`
