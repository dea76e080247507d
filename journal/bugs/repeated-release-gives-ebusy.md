# A repeated release gave `EBUSY` for a silent holder

**Found by** a model's reading.

**Cause.** A holder counted as silent after 500 ms, but a repeated request waits only 250 ms. So a mount that had just stopped counted as having the file open, and the error was not retryable.

**Fix.** The silence is measured from the first query, and counts only if the release has waited for it.

An audit showed the opposite twice: `EAGAIN` around a leader's fault, probably for a healthy holder that was looking for the leader. So a release now waits up to 2.5 s
for a silent holder.

**Cost.** With a dead holder, `EAGAIN` takes 2.5 s instead of 0.7 s.

**Tests.** `RepeatedReleaseIsRetryableOnlyWhileTheHolderIsSilent`, `ReleaseWaitsForAHolderThatIsBrieflySilent` and
`ReleaseIsBusyForAFileThatIsOpenedBetweenTwoPolls` of `RestoreTest`, in the simulator.
