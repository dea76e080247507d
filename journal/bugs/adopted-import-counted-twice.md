# A restore counted an adopted import as `not_imported`

**Found by** a model's independent test of the operator's tools.

**Symptom.** A file that was imported and archived again after the backup was reported as `adopted`, and counted as `not_imported` too.

**Cause.** `Adopter::CollectCandidates` counted the import's object without regard to the file's later ones.

**Fix.** A further object of the same file withdraws the count.

**Cost.** None.

**Test.** `test_restore_totals.py`
