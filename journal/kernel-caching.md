# What the kernel may cache

2027-01-07. Without kernel caching a stat at depth 6 costs 7 FUSE requests, and 14 with `default_permissions`. With it,
the kernel can answer from a lease that the mount has already given up. All timings below are from a 32-core machine at
a load average of 50 to 130, so only their ratios mean anything.

## Directories yes, file names no

Both are built; `--cache-file-names` switches. Three alternating runs, from Python. In the unlink test each of two
mounts creates a file, has the other mount stat it, and unlinks it, all in one directory.

| | Repeated stat of one file, per second | Unlink, p50 | Unlink, maximum |
| --- | --- | --- | --- |
| Directories only (default) | 30,400 / 43,900 / 35,700 | 3.8 / 4.1 / 4.8 ms | 25 ms |
| File names too | 281,000 / 315,000 / 327,000 | 1,103 / 1,105 / 1,101 ms | 1,106 ms |

Invalidating a dentry takes its parent's lock. Each mount holds that lock for its own unlink, which waits for the other
mount's invalidation, and only the kernel's timeout ends the cycle. The main job is exactly this pattern, so the
ninefold gain for stat is not worth it. The same cycle exists for directories, which are rarely renamed from two mounts
at once: a test that does so 40 times takes 45 s.

Attributes are cached for all inodes. Their invalidation never blocks, and without a timeout the kernel follows each
LOOKUP with a GETATTR.

## Counted requests

From `strace` on the mount, 300 calls each at depth 6:

| | FUSE requests | Writes to sockets |
| --- | --- | --- |
| stat, cold / warm | 1.02 / 1.01 | 1.01 / 0.01 |
| create and close | 4.02 | 2.02 |
| rename, cold | 3.03 | 3.05 |
| unlink, cold | 2.02, and a FORGET | 2.04 |

Every remaining round trip but one is the kernel's own LOOKUP before a mutation, which does not say what it is for. A
cached complete listing could answer it, but each create on any mount would revoke that. FLUSH stays for handles that
may write, because `FOPEN_NOFLUSH` has to be chosen at open. It costs no round trip to a shard.

## Leases that are not requested

- A path walk takes only `PERM` on a directory that it knows, and reports the other attributes with timeout 0. With
  `ATTR`, every create in a busy directory would first have to reach all mounts that pass through it.
- `LIST` is requested at the third miss of the same name. Every create starts with a miss, and `mv` or `mkdir -p` with two.
- An open for writing takes no lease.
- A mutation's expected FID comes from the last lookup, leased or not. The shard checks it anyway.

## Traps

- **A renamed dentry keeps its timeout,** but the lease was for the old name. And a call cannot invalidate what its own
  kernel lock covers. So before the reply the mount takes a new lease for each dentry that the call cost its lease, or
  else waits out the timeout. I first tracked these by parent directory. That missed a failed cross-shard rmdir, which
  revokes the permissions of the directory itself and so uncovers the dentries inside it; they are now tracked by call.
  `directory-nodes.md` has since replaced this mechanism.
- **`inval_entry` breaks `getcwd`** in that directory until its next lookup, and a failover would do that to every
  process. `expire_entry` does not, but a reply in flight undoes it. The mount expires once the last reply is 100 ms
  old. For a younger one it unhashes if the name has changed, and otherwise waits.
- **The padded last page.** With `EXPLICIT_INVAL_DATA`, the kernel keeps its pages when the size grows, so `tail -f`
  would read the zeros behind the old end. The mount drops that page before it reports a new size.
- **ESTALE is retried only once.** While two mounts kept renaming over one name, 7 of 735 opens on a third failed.
  The lookups of the retry now hold the file open for 500 ms: 0 of 1,565.

## Late replies

The mount first assumed that the kernel processes a reply within 100 ms. But the caller's own thread does that, and the
timeout starts only then. A thread without CPU can undo an `expire_entry`, create an inode after `inval_inode` found
none, or outlast the lease. So can a mount that is stopped between computing a timeout and writing the reply.

FUSE offers no confirmation, but the scheduler does: the reply makes the thread runnable, so it has been processed once
the thread makes another request, sleeps, exits or has used CPU time. `ReplyMonitor` keeps the last reply of each
thread, and reads `/proc` only for threads that stay silent for 25 ms. A reply that is not confirmed within 100 ms is
invalidated when it is, and revocations of its keys wait for that. The main path gains a hash lookup and no request.

Rejected: always unhashing, which breaks `getcwd` and does nothing for a lease that lapses; and probing only at a
revocation, which cannot tell when the timeout started. No protocol closes the rest: once the lease has ended the shard
asks nobody, and the kernel installs the timeout regardless. Only timeouts of 0 would.

The race follows from the kernel's source and is tested with a fake scheduler. I did not reproduce it on a real mount:
with the caller at `SCHED_IDLE` beside a busy loop, 24 renames showed no stale name before the change, and 25 after.

`ReplyMonitor` was deleted for its cost (`caller-inspection.md`). A fault that delays the mount's `writev` by 1.2 s then showed a
stale name and a stale mode at the first try: the mount took the grant for expired, and skipped its invalidation.

| Who stalls | Now |
| --- | --- |
| The mount, within its lease | Fixed. 10 ms after a grant, and before each revocation, it checks that its replies have been written. If that took over 50 ms, it postpones the end of those grants. That costs one timer for each 10 ms, and nothing for each reply |
| The mount, beyond its lease | The same check invalidates the grants. They are stale from the write until that notification, which for a name needs the directory's lock |
| The caller, for attributes | Each revocation by another mount invalidates them, also after their presumed end. That leaves an inode that the reply has yet to create, and a lease that ends without a revocation |
| The caller, for a name | Unchanged. `fuse_change_entry_timeout` runs on its thread, checks no version, and is followed by no request |

Reading the clock after each write would have measured the stall more exactly, but the output thread does not know a reply's grants.

## Not tried

After a term change the mount attaches only once its dentries have expired, which blocks behind its own waiting calls
for up to 1.1 s. With a leader killed under 8 busy threads the slowest call took 0.48, 0.66 and 0.02 s, so I left it.
Granting no timeouts from the moment a connection breaks would overlap that wait with the election.
(The session lease of failover.md has since had that effect.)

## No dentry is unhashed

2027-01-08. A revocation within 100 ms of a grant used `inval_entry`, and so did every one before Linux 6.2. The kernel then calls
`d_invalidate`, which detaches every mount at or below the dentry. A cross-shard `rmdir` revokes before it knows its outcome, so one
that failed with `ENOTEMPTY` removed bind mounts on another host.

Telling tentative revocations from final ones would have kept the fast path, for a new field and a second case. Instead the mount only
expires dentries. It first waits until the last reply has been processed, which the thread's next request usually proves at no
cost. Before Linux 6.2 it waits for the dentry's timeout, up to 1 s. `ReplyMonitor`, described above, is gone (`caller-inspection.md`).

`fuse_dentry_revalidate` in `fs/fuse/dir.c` takes every error but `ENOMEM` and `EINTR` for an invalid dentry, with the same effect.
So on Linux 6.1 another user's denied `stat`, or an outage, detached mounts too. On 7.3 the mount survived; I did not find the version
that changed it. A successful reply would bypass the permission check, and Python retries `EINTR` forever. So older kernels get
`ENOMEM`, but only for a name on the path to a mount in some mount namespace.

A removed directory that is still open answered `fstat` with `ESTALE` (xfstests generic/035). The shards keep no such inode, and an
orphan for each open directory would cost a handle for each `opendir`. The mount answers from the last attributes that it gave the
kernel, with a link count of 0.
