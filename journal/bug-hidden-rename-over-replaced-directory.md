# A hidden caller's `rename` over an empty directory gave `ESTALE`

**Found by** CI, in `test_rename_over_a_directory_that_keeps_moving`, and then in 1 of 24 runs of that test.

**Cause.** The kernel marks the directory that it saw under the target's name as dead, so the rename may replace only that one. If another mount replaced it
after the lookup of the kernel's only retry, the mount asked for another retry. A visible caller gets a placeholder instead.

**Fix.** If that directory has been removed, the mark is harmless, so the rename replaces the current target, as `rmdir` does. If it has moved and the lookup's
check for entries had timed out, the check is repeated. That second case is from reading, and no test shows it. No attempt failed.

**Left.** `ESTALE` remains if an empty target is moved away at that point. A rename on a link with a delay of 100 ms times out while another mount replaces its
target without a pause for 10 s: each request names the inode that it replaces, which is one round trip old. The client cannot fix that, because its read of the
target and its request are always a round trip apart. The shard has to read the target itself, which needs a field in `Rename` that allows any target. Not built.

**Cost.** One read and a second rename, only where the call used to fail.

**Test.** `test_slow_mount_renames_over_an_empty_directory_that_keeps_being_replaced`.
