# An append was discarded beside a truncation, without a fault

**Found by** the simulator, once its clients made the mount's coherent writes. Until then it had never run the recall of a buffer.

**Symptom.** One client truncated a file that it had just closed, while another opened it and appended. The second one's `close` gave `ESTALE`.

**Cause.** Only the truncating session's handle kept others from getting `WRITE_EXCLUSIVE` while its change was in the log. The open's own query
closed that handle. The append was then buffered on the version before the truncation, and was taken for a late commit.

**Fix.** A session counts as a writer while its change is in the log, with or without a handle. That replaces the wait of opens for a change without a handle.

**Failed attempts.** Three races through real mounts, with 335 rounds, did not show it. The kernel's request for attributes probably closes the
handle first, which leaves only the moment between that and the open.

**Cost.** One entry in a set for each change of content in the log. Not measured.

**Test.** `CoherentWriteTest.NothingIsBufferedWhileAnotherClientsChangeIsInTheLog`.
