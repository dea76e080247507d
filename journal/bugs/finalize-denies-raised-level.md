# `finalize` said that the level had stayed after it had raised it

**Found by** a model's independent check of a rolling upgrade under load.

**Symptom.** A cluster was at level 1, and its processes had levels 8 and 9. `firn upgrade finalize` raised it to 8, which cannot be
undone, and printed `the cluster stays at feature level 8`. An operator would conclude that nothing had changed.

**Cause.** The command raises the level as far as it can, and then reports the processes that prevent a higher one. The text assumed
that there are only two levels.

**Fix.** The text is `the cluster is now at feature level 8, and cannot go higher`, and the manual says that exit status 1 can follow a rise.

**Test.** `test_upgrades.py::test_finalization_beside_an_old_process_reports_the_level_that_it_has_reached`.
