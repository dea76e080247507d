# A hidden caller's `rename` over an empty directory gave `ESTALE`

**Found by** CI, in `test_rename_over_a_directory_that_keeps_moving`, and then in 1 of 24 runs of that test.

**Cause.** The kernel marks the directory that it saw under the target's name as dead, so the rename may replace only that one. If another mount replaced it
after the lookup of the kernel's only retry, the mount asked for another retry. A visible caller gets a placeholder instead.

**Fix.** If that directory has been removed, the mark is harmless, so the rename replaces the current target, as `rmdir` does. If it has moved and the lookup's
check for entries had timed out, the check is repeated. That second case is from reading, and no test shows it. No attempt failed.

**Left.** `ESTALE` remains if an empty target is moved away at that point.

**A slow link.** With a delay of 100 ms the rename timed out while another mount kept replacing its target: each request named the inode that it replaces, which
was one round trip old. The client cannot fix that. Once it has seen the target change, it now leaves the type out, and the leader reads the target just before it
plans the steps. The coordinator must be the highest shard of a transaction, so the client sends the request to the highest shard on which it has seen the
target, and that shard may have no step of its own. A first version set an error when the read failed. That error would have entered the log without meeting the
intents of an earlier delivery of the same request, and could have been stored for a rename that succeeded.

**Cost.** One read and a second rename, only where the call used to fail.

**Test.** `test_slow_mount_renames_over_an_empty_directory_that_keeps_being_replaced`.
