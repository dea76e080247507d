# Stale pages after a mount's own unlink

**Found by** a model's independent test of the mount.

**Symptom.** A mount has pages of an open file, and removes or replaces one of its names. Its mappings, `sendfile` and `copy_file_range`
then never show another mount's later writes, until a `read`, an `fstat` or a change of the size.

**Cause.** `RevokePages` cleared each holder's mark of cached pages, except that of the requesting session. An early revocation and a
transaction's participant know only the requesting client, so its mark was cleared too, although it gets no revocation.

**Fix.** A holder that gets no revocation keeps its mark, whichever caller has asked. No other attempt was made.

**Cost.** One revocation that was missing.

**Test.** `test_pages_after_unlink.py`.
