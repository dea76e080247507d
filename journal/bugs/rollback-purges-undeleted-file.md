# A rollback purged an undeleted file before the quarantine ended

**Found by** a model's independent test of operator procedures.

**How it showed.** A file that was deleted before a snapshot and undeleted after it gave `EIO` on the right disks.

**Cause.** Only a restore stopped deletion records from expiring for `purge_delay`.

**Fix.** A rollback is now the same procedure, and archive nodes also retain copies for that time.

**Cost.** None.

**Test.** `test_operator_procedures.py::test_undeleted_file_survives_accepted_rollback`
