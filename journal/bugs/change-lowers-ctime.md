# A change lowers the times of a write from a fast clock

**Found by** the simulator (seed 7010911, and probably seed 3249, in which `utimensat` lowered the ctime).

**Symptom.** A mount whose clock is ahead writes a file. `chmod`, `link`, `setxattr`, `touch` or `truncate` within that lead then lowers
the ctime. The next write of another mount gets an mtime before that of the first write, so `make` can take the file as unchanged.
All five showed on real processes, with one mount's clock 0.9 s ahead.

**Cause.** A write takes its writer's time, up to 1 s ahead of the shard, but every other change took the shard's time. That left the
mtime after the ctime, which `GetMinWriteTime` takes as set by `utimensat`, and so as no lower bound.

**Fix.** Every such change gets its time from `GetChangeTime`, which stays after a ctime that is ahead of the shard. Commands of earlier
versions replay as before. No other attempt was made.

**Cost.** None in time. A file's ctime stays up to 1 s ahead of the shard until the shard's clock reaches it.

**Test.** `test_clock_skew.py`.
