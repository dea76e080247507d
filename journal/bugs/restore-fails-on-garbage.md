# An admitted restore failed while the data nodes were freeing space

**Found by** a model's independent test of the core.

**Symptom.** A reader got `ENOSPC` on an otherwise empty tier after its mover had died, and without any fault if the policy first
had to release other files.

**Cause.** Chunks of a dead attempt stay for 15 s, and those of released files for a moment. The restore's four attempts took 2 s,
and each left more chunks.

**Fix.** A restore that finds the data disks full is repeated after 18 s.

**Cost.** Such a reader waits 18 s more, and one on disks that stay full gets `ENOSPC` after about a minute.

**Test.** `test_restore_of_a_large_file_survives_its_mover` and `test_reader_waits_until_released_files_are_freed` in
`test_uncounted_chunks.py`.
