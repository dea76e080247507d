# A writer did not learn that a restore had dropped its data

**Found by** a model's independent test of the operator's tools.

**Symptom.** A descriptor stayed open across a restore that dropped some of its synced data. All later calls succeeded, and the file had zeros in the middle.

**Cause.** A new generation dropped the mount's caches and locks, but nothing compared a writer's last commit with the restored file.

**Fix.** If a commit finds a later generation and an earlier content than the writer's previous commit, its descriptors get `EIO`. Appends leave no gap and go on as before.

**What remains.** The write that finds the loss is stored, and the report omits the file. There is no error if the descriptor writes nothing more, or if another change of the file comes first.

**Cost.** One comparison for each commit.

**Test.** `test_work_across_restore.py::test_writer_learns_that_a_restore_has_dropped_its_data`

**Attempt that was not merged.** The first commit, `fsync` or `close` in a new generation compared the file's version with the writer's last commit, and failed if a later change hid it.
That covered idle writers and another mount's write, and passed the tests of restores. It changed 13 files, also failed writers whose data had survived, and had no independent test. Including
`O_APPEND` broke `test_descriptor_that_stays_open_writes_and_reads_the_restored_file`.
