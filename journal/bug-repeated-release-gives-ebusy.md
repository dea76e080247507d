# A repeated release gave `EBUSY` for a silent holder

**Found by** a model's reading.

**Cause.** A holder counted as silent after 500 ms, but a repeated request waits only 250 ms. So a mount that had just stopped counted as having the file open, and the error was not retryable.

**Fix.** The silence is measured from the first query.

**Cost.** None.

**Test.** `RestoreTest.RepeatedReleaseIsRetryableOnlyWhileTheHolderIsSilent`, in the simulator.
