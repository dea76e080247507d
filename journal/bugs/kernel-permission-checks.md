# The kernel checked no permission

**Found by** a model's independent tests of access control, and by earlier audits.

**How it showed.** A user read a write-only FIFO through `/proc/self/fd`, linked root's file of mode 0600, watched a directory of mode 0700
with inotify, read an execute-only program from its memory, and passed through `private/..`. A denied `rm` or `mv` detached a
container's mount on that name, because the retry got its placeholder before anything had checked the caller.

**Cause.** The mount had no `default_permissions`, and these calls send no request that a server could refuse.

**Fix.** `default_permissions` with `FUSE_POSIX_ACL`. The option alone is wrong in these ways:

| Fault | Repair |
| --- | --- |
| The kernel discards a `GETATTR` reply that overlaps a write: 55 stale denials and 44 stale grants in 300 `chmod` calls | `PermissionRefresher` |
| `chmod` compares the cached owner of a cached directory | Its dentry ends with its permission lease |
| The kernel keeps an ACL, or its absence, without a timeout, also for `fgetxattr` | `KernelCache::GrantAcl` |
| A permission check waited for a directory's times, and so for a paused mount that delays any change in it | The mount first reads only the permissions. If that brings no lease on the rest, the caller's kernel stack tells a check from a `stat`. The system call cannot, since `stat` walks a path too |
| The check of an `open` read the size, so the shard refused a paused writer's buffer that it could otherwise have ordered | The same; the kernel is made to discard that reply |
| A check under an inode's lock escaped `LockQueueMonitor`, and `setxattr` took over 30 s | It is counted |
| `access` sends no request, so root squash had no effect on it | Such a mount grants no timeout for restricted attributes, and inspects root's calls |
| A removed directory has no ACL to read | It counts as absent |

**Failed attempt.** A full read, with an early reply after 20 ms, still delayed a create: the shard orders later changes behind a delayed read.

The kernel's cached owner then gave wrong denials; see `cached-owner.md`.

For callers that the mount cannot see, two things became worse: `access` and `chdir` ignore root squash, and a path through a directory waits while
a paused mount delays any change in it. Both have expected failures in `test_isolated_names.py`. A mount that does not run as root is untested.

**Cost.** In the prototype, at a load average of 60 to 150, `stat` by an absolute path fell from 21,600 to 11,500 calls a second, and creates in a
directory that seven other mounts traverse from 570 to 260, because a traversal now takes a lease on the times. Creates, renames and unlinks of
one mount stayed within the noise. The final version and root squash were not measured.

**Tests.** `test_kernel_permissions.py`, `test_permissions.py`, `test_containers.py`, `test_xattrs.py` and `test_slow_clients.py`.

## Hidden callers queued behind moves

A permission check of a moved directory waited up to 1 s for its dentry to follow. A hidden caller may hold the lock that the move needs, so with 64 threads
that rename directories these waits added up to `EAGAIN`, in 5 of 5 runs. After one such timeout, hidden callers now wait 20 ms until there has been
none for 10 s. In that time their `..` can be outdated, as it was after 1 s. The test is `test_calls_do_not_queue_behind_moves_of_dentries`.

## Root squash for a hidden caller

No fix was found for `access` and `chdir`. `fuse_permission` sends `FUSE_ACCESS` only without `default_permissions`, which `FUSE_POSIX_ACL` also
implies. With it, `fuse_perm_getattr` and `fuse_getattr` send the same `GETATTR`, with no mask, and `generic_permission` lets uid 0 pass.

| Option | Why not |
| --- | --- |
| Fail that `GETATTR` | `stat` would fail too, and `W_OK` on a readable file would stay wrong |
| Fail the read of the ACL, which only a permission check makes | It has no mask either, and is skipped without group bits |
| Give the kernel's inode an unmapped owner, which disables root's override | All users share that inode |
| Omit `default_permissions` under root squash | Brings back the wrong grants above, for every user |
