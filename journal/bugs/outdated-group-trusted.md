# A hidden former member of a file's group could open it

**Found by** a model's independent test of the mount.

**Symptom.** After another mount's `chgrp`, the open succeeded during a long write, and on a read-only mount for as long as the released file was open. Any caller's `access` gave the old answer.

**Cause.** In both cases the kernel discards each `GETATTR` reply, and the refresher's `SETATTR` waits for the inode's lock or gives `EROFS`. The reply went out
after 1 s, the kernel tested the former group, and the second check trusted it for a caller whose groups are unknown.

**Fix.** If the refresh of a changed owner, group, ACL or granted class fails, the second check does not rely on the kernel's until 1 s after one has succeeded.
The first version did so during every refresh, and a second independent test saw wrong denials beside one `chmod` in ten.
The mount decides a visible caller's `access` itself.

**Left.** A hidden caller's `access` still gives the old answer: its `GETATTR` looks like that of `stat`. Failing the read of the ACL would need the requested bits, which it lacks.
The kernel's `fuse_change_attributes` ignores a reply while `FUSE_I_SIZE_UNSTABLE` is set or after `attr_version` has risen, `fuse_permission` then calls `generic_permission` on the
old inode, and it sends `FUSE_ACCESS` only without `default_permissions`. So the mount could only fail or delay every hidden `stat` of the file until the write ends.

**Cost.** During that time a hidden caller is denied what depends on a supplementary group, even as a member of the new one.

**Test.** `test_stale_permissions.py`.
