# A `write` near a limit gave `ESTALE` after another mount's truncation

**Found by** the simulator's seeds 42 and 133.

**Cause.** A write that may exceed a quota or the free space waits for its commit, but depends on the file's version like a buffered one, because it succeeds if that
wait times out. When a stall let another client's change overtake it, the refusal went to the `write` itself.

**Fix.** A write that has not returned can follow that change. So it is repeated as a synchronous one, within the same deadline, unless earlier writes were lost with it.

**Left.** One part of a split call is not repeated.

**Cost.** A copy of the data of each such write.

**Test.** `CoherentWriteTest.WriteThatWaitsForItsCommitFollowsAnOvertakingChange`.
