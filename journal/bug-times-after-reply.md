# A change across shards stamped its inodes after it had returned

**Found by** a model's independent test with ordinary programs.

**Symptom.** After a rename, link or unlink across shards, a directory's mtime was up to 41 ms later than a stamp file that was written
afterwards, in 161 to 196 of 200 tries.

**Cause.** The times came from the entry that commits an intent, which follows the reply.

**Fix.** A step carries the time of the entry that checks it. If the inode has changed between the two entries, its new time is 1 ns
after its ctime instead, so that it neither stays nor goes back.

**Cost.** About 20 bytes in each step of a stored intent.

**Test.** `test_change_across_shards_is_timed_before_it_returns` in `test_attribute_changes.py`.
