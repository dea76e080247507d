# A change across shards stamped its inodes after it had returned

**Found by** a model's independent test with ordinary programs.

**Symptom.** After a rename, link or unlink across shards, a directory's mtime was up to 41 ms later than a stamp file that was written
afterwards, in 161 to 196 of 200 tries.

**Cause.** The times came from the entry that commits an intent, which follows the reply.

**Fix.** A step carries the time of the entry that checks it. If the inode has changed between the two entries, its new time is 1 ns
after its ctime instead, so that it neither stays nor goes back.

The same overtaking made `test_tree_comes_back_with_all_metadata` fail once at a load average of 240: a rename out of a directory
committed after a later link into it, so the undelete restored the link's mtime, 0.5 ms before the one that `stat` had shown.
An overtaken removal no longer begins a run of removals.

**Cost.** About 20 bytes in each step of a stored intent.

**Test.** `test_change_across_shards_is_timed_before_it_returns` in `test_attribute_changes.py`.
