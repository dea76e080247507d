# An undeleted directory lost its class, and its files expired

**Found by** independent model-written tests of classes. The manual had listed it as a limit.

**Symptom.** An exempt directory in an expiring tree was removed and undeleted. Its old and new files were deleted one period later.

**Cause.** The registry names a directory by its FID, and an undelete creates a new one.

**Fix.** The deletion record keeps the name of the class, and `firn undelete` applies it. Until then nothing below the directory expires. See [the design](../expiry-evidence.md#an-undeleted-directorys-class).

**Cost.** Each `rmdir` reads the shard's copy of the registry. The registry keeps a deleted directory until it is full or the class is removed. Below feature level 10 an interrupted command loses the class.

**Tests.** `test_classes.py::test_undeleted_directory_gets_its_class_again` and `ExpiryProtectionTest.UndeletedDirectoryIsExemptUntilItHasItsClass`.
