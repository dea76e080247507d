# Calls were applied after a check had shown them unapplied

- **Found by:** an independent model-written test of recorded calls under faults; the last case by the mount's simulator.
- **Shown by:** An append gave `ETIMEDOUT`, another host added the missing record, and the log then had it twice. Behind stalled disks, reads and
  `firn find` showed the old state after a write's timeout. A timed-out `rmdir` was applied while a lease still showed the directory.
- **Cause:** Appends had no deadline, nor had times that travel with a commit. `LateProposals` listed only some mutations, and only three readers asked it.
  An entry could be proposed so late that a lease outlasted its call.
- **Fix:** Both have a deadline. The list is an exhaustive switch, and queries wait too. A late mutation revokes before it is proposed.
- **Cost:** If the last request of a large append times out, its earlier parts are dropped with it, and the next write or `fsync` reports that. Reads of what a
  stalled log is changing wait after 0.5 to 1 s instead of 7.5 s.
- **Test:** `EachEndedCallTest.CallThatHasTimedOutIsNotAppliedAfterThePartition`, `EndedCallTest.TimesAreNotSet*` and `CacheOfASilentClient*`,
  `test_checks_after_a_write_has_timed_out_are_final`.
