# A writer did not learn that a restore had dropped its data

**Found by** a model's independent test of the operator's tools.

**Symptom.** A descriptor stayed open across a restore that dropped some of its synced data. All later calls succeeded, and the file had zeros in the middle.

**Cause.** A new generation dropped the mount's caches and locks, but nothing compared a writer's last commit with the restored file.

| Option | Outcome |
| --- | --- |
| Compare the version before the writer's next commit with that of its previous one | The first fix. Another mount's write raises the version above all lost ones, and so hid the gap. It also skipped idle writers, appends, mappings and the synchronous writes of a shared file |
| Fail every writer whose file has changed in the new generation | Built and not merged. It also failed writers whose data had survived |
| Check when the mount attaches | Not built. Another mount's write can precede the attach |
| Record on the inode where each generation's versions end | Chosen |

**Fix.** The first change of a file in a new generation skips the versions of the lost history. It now stores the version that it started from, so the attributes
show whether the content descends from any earlier version (`DescendsFromVersion`). `RollbackDetector` checks all attributes that the mount sees against its last commit. A poll
names the shard's generation, so `fsync` and `close` fetch the attributes once if that has changed. A write at an offset then fails before it can leave a gap. An append succeeds, and `fsync` reports the loss once.

**Cost.** Up to 16 numbers in the inode of a file that was changed after a restore, and such an inode does not get the short encoding of a stub. A writer whose last commit is over 16 of the file's generations old gets the error in any case.
A `close` that returns before its mount has reached the restored shard reports nothing, like one before the restore.

**Tests.** `test_work_across_restore.py`, `version_history_test.cc`.
