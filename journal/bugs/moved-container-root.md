# Another mount's rename took a working directory out of its container

**Found by** a model's independent test as a user of containers.

**How it showed.** After another mount had renamed a job's directory, `getcwd` and `../input` failed for good in a bind mount of it, `../..` left a
chroot, and a file system mounted inside it was gone from its path.

**Cause.** The mount moved only the dentry of the working directory. Its moved ancestor got an alias, while the bind mount, the root of
the process and the inner mount stayed with the ancestor's old dentry.

**Fix.** The ancestors of a used directory count as used, and are moved first, from the top, with their own nodes. `DentryMover` never
moves a dentry between two nodes of one parent.

The parent of a mount point counts as used too, which the mount finds in `mountinfo` once a second. Before, an idle inner mount stayed at the old
name. So does a directory whose `chdir` has had no CPU for 2 s, by that thread's kernel stack; `getcwd` kept the old path for good.

**Limits.** If two nodes of one ancestor are in use, `getcwd` below the older one keeps the old path.
For a lookup of the old name before the move see `lookup-detaches-mounts.md`.

**Cost.** Not measured. One more walk for each moved ancestor.

**Tests.** `test_containers.py`.
