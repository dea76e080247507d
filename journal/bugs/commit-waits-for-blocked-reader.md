# A slow commit waited 5 s for a reader that waited for it

**Found by** a model's [independent check](../final-check.md) with two data nodes down: writes and closes of 8 s in four of four runs.
The first guess was the upload's timeout, which is also 8 s. A log of the uploads showed 3 s, and then exactly 5 s more.

**Symptom.** A mount's commit takes over 0.5 s, and meanwhile another mount opens and reads the file. Both calls take 5 s longer. It needs no fault.

**Cause.** After 0.5 s the `open` goes on with the writer's buffer report. The read then locks its pages and waits for the recall.
The writer ends the recall after the reply to its commit. That reply waits until the reader's kernel has dropped the locked pages.
Only `kOutdatedPagesTimeout` ended this cycle.

**Fix.** A session does not count as having outdated pages while its read of the file waits for such a recall. A blocked change
already had that rule. The reply is the one that the timeout would have sent.

**Test.** `test_outdated_pages.py::test_slow_commit_does_not_wait_for_a_reader_that_waits_for_it`.
