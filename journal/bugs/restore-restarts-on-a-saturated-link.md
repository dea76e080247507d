# A restore that saturates the archive nodes' link keeps starting again

**Found by** CI, in `test_restore_ends_behind_a_narrow_link_from_the_archive_nodes`.

**Symptom.** A restore of 12 MiB at 6 Mbit/s needs 17 s. Of 30 runs of the test, 22 took 19 s, 6 took 36 s, and 2 did not end within 60 s.

**Cause.** The logs of the two failures show two ways in which other requests to the archive nodes starve behind the transfer:

- A metadata leader's probes got no answer, so it resigned with `silent_archive_count: 1` during the restore.
- Seven of the mover's assignments failed with `TIMED_OUT`.

Probably the responses overflow the link's queue: `Connection::Transmit` applies `SendLimiter` only to clients and movers.

**Attempts.** The guess that only loopback's MTU of 64 KiB causes it was wrong: at an MTU of 1500, 18 of 40 runs failed. Their logs
show only that the coordinator judged the mover's routes to both archive nodes as slow, which may be a third cause. Applying `SendLimiter` to
archive nodes made it worse, with 26 failures in 60 runs, and was undone.

**The first abort was in no log.** Counting the archive's `bytes_read` showed a restart in 6 of 12 runs, some without any warning. The scheduler aborts a node's assignments
when its status request takes 2 s. The aborted attempt's responses then stayed on the link, and the `TIMED_OUT` assignments were waiting behind them: an effect, not a cause.

**Fix.** A failed status request spares the restores that began before it was sent. Their movers count timeouts from the last byte received, and give up a
silent node by themselves. Then 15 of 15 runs read the file once.

**Cost.** A running restore leaves a paused node after the drive lease's 3 s instead of 2 s. The link's queue still fills, so a leader may still resign meanwhile.

**Test.** That one, which now also asserts that the copy is read once.
