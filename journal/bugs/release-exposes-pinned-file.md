# A release removed all pins, and expiry deleted the file

**Found by** an independent model-written test of classes.

**Symptom.** A reader pinned a file for 30 days. Its owner released it, and expiry deleted it 0.3 s later.

**Cause.** A release removed every user's pin, and the end of a pin was no use of the file. Root's `noarchive` likewise replaced a user's flag by one that spares nothing.

**Fix.** A user's release removes only that user's pin. The inode keeps the end of each removed pin for expiry. The end of the last pin or flag restarts the period. See [the design](../expiry-evidence.md).

**Cost.** Needs feature level 10. A released file counts toward the limits of the other users who have pinned it. A file expires one period after its protection ends, instead of at once.

**Tests.** `ExpiryProtectionTest`: `PinsSpareAFileAcrossReleases`, `StepOfTheClocksThatEndsAPinRestartsThePeriod` and `FlagOfAUserSparesAFileBeforeAndAfterRootHasSetIt`.
