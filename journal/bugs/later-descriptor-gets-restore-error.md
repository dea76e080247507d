# A descriptor that was opened after a restore got `EIO`

**Found by** a model's independent test of the fix in `writer-misses-restore.md`.

**Cause.** That fix kept the last committed version for the file, and gave the error to whichever descriptors wrote next.

**Fix.** Each handle keeps its own. In the first attempt `fsync` cleared it with the errors, so that the writer missed its gap again.

**Cost.** 8 bytes for each handle.

**Test.** `test_descriptor_opened_after_a_restore_has_no_write_error`.
