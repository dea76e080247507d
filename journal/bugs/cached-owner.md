# The kernel decided by an outdated owner

**Found by** a model's independent test of `default_permissions`.

**How it showed.** After another mount's `chown`, the new owner got `EPERM` from `chmod` on an earlier descriptor, a cached name or the root of a
bind mount. After a `chgrp`, `fchmod` succeeded without the setgid bit. Without `CAP_DAC_READ_SEARCH`, `access` used the previous mode of a file
that was being written.

**Cause.** `setattr_prepare` and `set_posix_acl` read `i_uid` and `i_gid`, and no request precedes them. No timeout or invalidation changes those fields. The
mount could reach an inode only with `open_by_handle_at`.

**Fix.** The shard sends `LEASE_OWNER` to all sessions, and `OwnerTracker` has `PermissionRefresher` update each inode that the kernel has. That takes a
read, so the reports are outside `ChangeBarrier`, and only the `chown` waits. A repeated request reports again, for a leader that failed. `ReaderTable` omits
the reports for a new inode that no other client has seen. Without the capability, the refresher uses a directory's path or a file's reserved name.

| Option | Why not |
| --- | --- |
| Report to the holders of handles and leases | Misses `O_PATH`, FIFOs and bind mounts, of which the mount hears nothing |
| Send the owner in the ordinary revocation | The kernel takes it only with a size and times, which the mount cannot read before its acknowledgement |

The first version dropped a refresh while 64 were running, which a model's independent test showed with 300 parallel `chown` calls. They now queue.

**Left.** Nobody waits for a mount that is slow or silent. If its report is lost with a leader or a session, it updates only its root, open files and
directories in use. Without the capability, a removal in the root directory can wait 1 s after another mount's `chmod` of that file.

**Cost.** A `chown` of an inode that others may know costs one poll for each session of the shard. Mounts no longer close idle sessions. Neither was measured.

**Tests.** `test_cached_owners.py`, and `test_new_owner_changes_mode_through_earlier_descriptor`.
