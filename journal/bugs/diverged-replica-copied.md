# A diverged replica was copied and backed up, and a restart ended its dispute

**Found by** an independent model-written test of suspected losses, and a model's review of the design.

**How it showed.** A leader without an extended attribute sent a checkpoint, and both outvoted the right replica. A leader without the layouts of split directories gave a backup whose
restore hid half of their names. After a restart of a disputed shard, a chunk that two replicas named was deleted.

**Cause.** A copy was checked only against counts of 10 of the 43 tables, and a dispute was only in memory.

**Fix.** A pass of the state checks follows each checkpoint and backup, whose last page waits for it. That covers every table. A dispute is stored, and only a whole pass ends it.
`GetTableTraits` replaces the lists of restored, witnessed and counted tables, and does not compile without a case for a new one.

A leader whose counts showed a loss also failed to resign, because its loop ran over the voters of a destroyed temporary.

**Cost.** Each replica scans its store once for each checkpoint, backup and restart. A leader that differs from the only other voter with a state sends no checkpoint until the operator chooses.

**Tests.** `tests/unit/raft/divergence_test.cc`, and `test_diverged_replicas.py::test_backup_has_the_records_that_only_the_leader_has_lost`.
