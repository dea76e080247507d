# Two writes of the same bytes were mixed after a fault

**Found by** a model's record of clients' calls.

**Symptom.** Two mounts wrote the same range at once, during a failover or while one was paused. Both calls returned their full count, and the file had a part of each.

**Cause.** An attach reasserted only the reservation of an append (`bug-split-appends.md`). After a reservation had timed out, only the rest of an append was refused.

**Fix.** An attach reasserts the range of a write at an offset too. The leader refuses the further parts of a call whose reservation it has ended for another change, so that
call returns the count of the bytes that precede the change.

A check in the log against the inode's history of changes was rejected on paper: that history merges ranges, so it would shorten disjoint writes of parallel programs.

**Cost.** A write that keeps another mount's overlapping write, append, truncation or allocation waiting for 5 s is short.

**Not covered.** A failover while the first part's reply is lost, and a mount that is paused across a failover, leave no reservation. A hidden caller's next request may be a new
call, which must not fail, so it is stored after a timeout.

**Tests.** `test_interleaved_writes.py`, `ReservedRangeSurvivesAFailover` and `RestOfAnOverwrittenWriteIsRefused`.
