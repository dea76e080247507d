# An archive request skipped a resident file whose copies were both lost

**Found by** a model's independent test of the runbook.

**Symptom.** `firn hsm archive --wait` exited with 0 and wrote no copy. Only a refused release before it made the archive run.

**Cause.** An archive request skips a clean file, and it did not ask the archive nodes whether its copies still exist.

**Fix.** An archive request makes the same confirmation as a release, after which a file without any copy is no longer archived.

**Cost.** A batch that contains archived resident files asks each archive node once, and waits up to 1 s for a silent one.

**Failed attempt.** With the 2 s of a release, the request exceeded the simulator's bound on calls. With 1 s it still did so in 1 of 12,000 seeds, by 5 ms: a leadership transfer just
before the end of the wait made the next leader repeat it. The wait is now 0.9 s. Subtracting the request's age would have left a repeat after a failover no time to confirm a copy.

**Limit.** The policy finds the loss only at a release. `../errors-are-not-absence.md` closes two further gaps: released files, and silent nodes.

**Test.** `test_archive_maintenance.py::test_archive_replaces_lost_copies_of_a_resident_file`
