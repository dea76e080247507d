# A running write hid another mount's truncation

**Found by** a model's independent test of the mount.

**Symptom.** After another mount's `truncate` had returned, `stat` gave the earlier, larger size while a small write of this mount was in flight.

**Cause.** The end of the uncommitted writes included the size that was known when they were made, and only a commit recomputed it.

**Fix.** Each lower size from the shard recomputes it. Reads and the checks for appends use the same value.

**Cost.** None.

**Test.** `test_stat_beside_a_write_shows_a_truncation`.

**A later regression.** Once a mount lowered its kernel's size on the announcement of a truncation, the truncation waited for that. It needs the inode's lock, so beside a blocked write the truncation took 5 s, and the write of this test then timed out.
A mount with a running write now reports no outdated size. Its `FIONREAD` shows the truncation when that write has ended.
