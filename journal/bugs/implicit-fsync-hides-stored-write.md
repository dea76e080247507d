# A synchronous write failed, was stored, and nothing reported that

**Found by** a model's independent test of the core.

**Symptom.** In an outage of 22 s, a write with `RWF_APPEND` and `RWF_DSYNC` gave `ETIMEDOUT`. Its repeat, `fsync` and `close` succeeded, and the file had the record twice.

**Cause.** The kernel ends a cached synchronous write with an `FSYNC` request, and returns its error instead of the count. The mount took that request for the
program's `fsync`, so it recorded no timeout and consumed the earlier ones.

**Fix.** The first `FSYNC` of a thread after such a write counts as a part of it. Its timeout makes the next write, `fsync` and `close` fail.

Committing each such request before its reply was rejected on paper: a large `O_SYNC` write would take one commit for each MiB.

**Cost.** Hidden threads cannot be told apart, so their descriptor keeps that error until it is closed.

**Test.** `test_synchronous_flagged_appends.py`.
