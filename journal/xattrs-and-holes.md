# Extended attributes, ACLs and holes

## Problem

While the mount answered `ENOSYS`, the kernel never asked again. With support, it asks for `security.capability` before
writes, and `ls -l` asks for an ACL and a security label of each entry. None of that may reach a shard, and 1.5 billion
inodes without attributes may not grow.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who evaluates ACLs | The kernel (`FUSE_POSIX_ACL`), which also caches them; or `HasAccess` | `HasAccess`. The kernel's flag implies `default_permissions`, which doubles the requests of the main job. |
| Where ACLs are stored | With the other attributes; or in the inode | In the inode, under the PERM lease. Every check needs them, and a cross-shard `mkdir` carries them with no further step. The mode overrides its three entries, so `chmod` does not touch them. |
| Other attributes | In the inode; a record each; one record for all | One record, and a version in the inode that is 0 without it. The version is under the PERM lease, so absence needs no request and a cached list needs no lease. |
| `security.*` | Store; or refuse | Refuse, without looking at the inode. `HANDLE_KILLPRIV_V2` lets the kernel remember the answer between writes. |
| `st_blocks` | Store the allocated bytes; or the bytes of holes | Holes, which are 0 and take no space for dense files and for stubs. |
| `fallocate` | Refuse; or extend the size | Extend. After a refusal glibc writes a byte into every block, which would make an extent of each. Chunks are immutable, so nothing can be reserved. |
| `O_TMPFILE` | A create that starts as an orphan; or refuse | Refuse. Libraries fall back, and linking an orphan would break the rule that a deleted file never returns. |

The kernel may cache a name only if everyone may search its directory. An ACL can deny one user what the mode allows
all, so every entry must grant the search.

Access under 60 random ACLs, and inheritance, are tested against the local disk rather than against expected values.
Linux ignores an ACL whose mask is empty, so a named user then gets the bits of others; `HasAccess` does the same.

## Cost

FUSE requests, counted with strace on the mount:

| Workload | Requests | Of them GETXATTR |
| --- | --- | --- |
| 100 times create and close | 401, as before | 0 |
| One file of 1,000 writes | 1,006 | 1 |
| 100 files of one write each, from Python | 802 | 100 |
| `ls -l` of 100 files | 309 | 103, each after a LOOKUP of its own |

The one request for each written file is the kernel's question for `security.capability`. Only `ENOSYS`, which turns off
all attributes, would stop it. The same goes for `ls -l`, unless the kernel evaluates ACLs.

## What pjdfstest found

The first run failed 18 checks. Three were ours: a write by another user clears the setuid bit at its commit, and
`fstat` showed the bit while the write was still buffered. The other 15 open a FIFO without permission, which the kernel
does without any request; `special-files.md` has the remedy.

## Holes in released ranges

Below `released_length`, a byte without an extent is the archive copy's, so punching a hole there was refused with
`EOPNOTSUPP`. A program that has probed the feature on another file takes that for a failure, as fsx does.

| Option | Against |
| --- | --- |
| Restore first | The kernel holds the inode's lock, so an unlink would wait for the restore. |
| Write zeros | A hole of 1 TiB would fill the fast tier. |
| An extent without data (chosen) | A third kind of extent |

Such an extent hides the archive copy as a write does, so the swap needs no new rule. It is removed when the restore
ends or `released_length` falls below it. So the mover, which archives only resident files, never meets one.
