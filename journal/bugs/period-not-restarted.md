# A repeated `class apply`, a restore without data and a rename restarted no period

**Found by** independent model-written tests of classes.

**Symptom.** With a period of 20 s, files went 5.5 s after a second `class apply`, and empty files 5.5 s after their restore. Files below a directory that was renamed within its parent went on time.

**Cause.** The command skipped a class that was already applied. The use time was part of the tiering state, which a file without resident data lacks. Only a move to another parent set the directory's time, and the sweep stopped below the class's directory.

**Fix.** Each `apply`, and each `set` that changes the policy, starts a new epoch. A restore request and a restore's end are uses. Each rename of a directory is timed, and the sweep reads all ancestors.

**Cost.** A script that applies a class every night prevents its expiry. Restores and renames need feature level 10. A restore request for a resident file now writes its inode.

**Tests.** `ClassTest.PeriodStartsWhenTheClassIsAppliedOrItsPeriodChanges`, which had asserted the bug, and `ExpiryProtectionTest`: `RestoreRestartsThePeriodOfAFileWithoutReleasedData`, `ChangeOfAnotherOptionOfTheClassRestartsThePeriod` and `RenameOfAnyAncestorRestartsThePeriod`.
