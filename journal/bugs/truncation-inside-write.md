# Another mount's truncation landed inside one write

**Found by** a model's independent test of shared files.

**Symptom.** After `truncate` by path on another mount, the file had the second part of a `write` of 3,008 bytes, and zeros for the first.

**Cause.** The kernel splits a write into requests. Only a mount that knew of another writer reserved the file between them. A sole writer answered
the recall after any request.

**Fix.** If the last request may have further parts, the recall waits until the next part has taken a reservation or the call has ended. A probe
of the inode's lock shows the end. This covers each change that recalls a writer, and each way in which the kernel splits a call.

**Cost.** One probe for a recall that follows a cached or large write. The wait ends 1 s after the last request, because a faulty mount must not
block the others, so a thread that gets no CPU for that long can still be split.

**Test.** `test_write_beside_truncation.py`.
