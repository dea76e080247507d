# A crash could leave a gap among the log's spare segments

**Found by** a model's reading of the code. A test with 84 kills of real processes did not hit it; the simulator does.

**How it showed.** After a crash, an old segment still had its records and a later one was erased. If the later one held a replica's deletion, that replica came back.

**Cause.** `RemoveSurplusSegments` erased a spare while the first write to an older, reused one was still in flight.

**Fix.** It waits for that write. A start also syncs the headers of empty spares, whose erasure may be only in the page cache.

**Cost.** One sync for each empty spare at a start.

**Test.** `WalTest.CrashWhileSurplusSegmentsAreRemovedLeavesNoGapInTheSequences`.
