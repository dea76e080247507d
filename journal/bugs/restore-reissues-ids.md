# A second restore issued FIDs and generations again

**Found by** a model's independent test of the operator's tools.

**How it showed.** After two restores from one backup, a new file got the FID of one that another user still had open. After
the loss of all indexes, a later restore took an outdated copy for the newest.

**Cause.** The new FID sequence came from the backup and from stored items, which are the same in both restores if only small
files were created. The generation came only from stored positions.

**Fix.** Positions carry the last FID sequence, and the sequence is at least 2^32 times the generation. The listing of the
catalogs raises the generation above that of every copy.

**Cost.** A position has one more field.

**Test.** `test_restore_sequences.py::test_each_restore_from_one_backup_issues_new_fids` and
`test_restore_after_the_loss_of_all_indexes_begins_a_new_generation`
