# A mover's assignments timed out on a narrow link

**Found by** `test_archive_ends_behind_a_narrow_link_to_the_archive_nodes`, which timed out in three runs on a loaded machine.

**Symptom.** At 12 Mbit/s the mover's log showed assignments that failed with `TIMED_OUT` and started again, also in the runs that passed.

**Cause,** inferred from the effect of the fix: its uploads filled the link's queue until packets were dropped, so other requests to the archive nodes missed their timeouts.

**Fix.** Movers use the `SendLimiter` of `stat-fails-healthy-writer.md` too. The test then took 22 s in two runs, against 37 s or more.

**Cost.** As for clients. It was not measured for movers.

**Test.** That one, which passes in some runs without the fix.
