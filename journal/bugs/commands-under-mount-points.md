# Commands acted on files that a mount protects or hides

**Found by** a model's independent test of permissions, and again by one that followed up its leads.

**Symptom.** `firn rm -r DIR` exited with 0 and deleted the files under a read-only bind mount or a tmpfs on `DIR` or below it,
where `rm -rf` fails. `hsm release -r`, `undelete` and `quota set` passed the same protection, and all of them passed a
read-only superblock that was reached through an earlier bind mount.

**Cause.** The mount's process walks the tree by FID, so it knows nothing of the caller's mount namespace. The command
checked only the mount of each path's directory, by device instead of by mount id, and only its own options.

**Fix.** `OpenTargetDirectory` is the one place that relates a path to the mount table. It finds the mount points at and below
each target, as paths in the file system, so that it works in a bind mount too. A target that is a mount point is refused by
`rm` and resolved into that mount by the others. Those below a target go to the walk, which skips and names them. `rm` also
keeps the mount points of other mounts of the same file system, because the kernel would refuse to remove them.

A second test found that the first version also skipped a bind mount of a path onto itself, which containers use for read-only
input, so that `hsm restore` no longer restored it. Such a mount shows the same files, and now stops only what it would refuse.

**Options not taken.** Sending the FIDs of the mount points needs a `stat` of each one's directory, which the caller may not be
able to reach; relative paths need nothing but `/proc`. Following a nested Firn mount would contradict the manual.

**Cost.** The channel between the command and its mount is at version 2. A walk builds an entry's path only below a target
that has mount points. The table is read once, so a mount that appears during a walk is not seen.

**Tests.** `test_cli_mount_points.py`, the first six functions.
