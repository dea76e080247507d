# A restore put a file back into an expiring tree without a report

**Found by** an independent model-written test that followed the manual as a user.

**Symptom.** A result was moved from scratch to a project after the backup, and archived. The restore gave it its old path, reported nothing, and expiry deleted it.

**Cause.** The restore compared only the content of a newer copy with the backup, not the name in its header.

**Fix.** It reports such a file as `moved`, with both paths, and the file does not expire until it is renamed. See [the design](../expiry-evidence.md#after-a-restore).

**Cost.** Needs feature level 10. Such a file may stay in scratch although it had only moved within it.

**Left.** A file that was moved and not archived since the backup leaves no trace. It expires a whole period after the restore.

**Test.** `test_undone_moves.py`.
