# A slow writeback replaced an mtime that was set later

**Found by** a model's independent test of mappings.

**Symptom.** If a file's dirty pages took over 2.5 s to write, their commit replaced the mtime that `utimensat` had set.

**Cause.** `utimensat` waited for the writeback, and went on at the timeout.

**Fix.** It waits for its whole request timeout, which it shares with its request to the shard, and then fails with `EAGAIN` and changes nothing.

**Cost.** The call can keep the file locked for 10 s, and fails while the file's pages cannot be written or dropped.

**Test.** `test_mtime_survives_a_slow_writeback_of_earlier_stores` and `test_mtime_change_fails_while_dirty_pages_cannot_be_written`.
