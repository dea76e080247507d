# Removed working directories

**Found by** a model's independent test with job scripts.

**`find`, `ls` and `du` failed.** They open `.`, and the mount gave `ESTALE` and then `ENOENT`. A local disk opens a removed directory. The mount now does so at
once, after a permission check against the last attributes. That is right for a call by name too: the directory was empty just before its removal, and the
call takes effect then. This deleted a lookup and a use of the kernel's retry. One test had demanded the `ENOENT`, and now demands the empty listing.

**`getcwd` kept the path** in 5 of 320 rounds. It fails only for an unhashed dentry. `InodeCollector` unhashes a removed directory, but learned of one only from the
revocation of its name, and a name without a lease gets none. `DirectoryFollower` noticed such a removal, and only ended its checks. It now hands the directory to
the collector.

I first gave the follower a lookup and a notification of its own, before I had found the collector. That duplicated it, and failed when a file took the name:
Linux 7.3 keeps a dentry after `ENOTDIR`.

**Tests.** `test_programs_work_in_a_removed_working_directory`, `test_getcwd_fails_in_a_directory_that_was_removed_without_a_revocation`.
