# Path walks and permission checks

2027-01-10. An operation of the main job cost 12.2 FUSE requests, against a budget of 4. With 3,000 mounts that make one call a second it cost 18, and 11 serial
round trips. `campaign` prints these counts.

**The budget is missed.** On Linux 6.18 an operation now costs 6.5 requests with 4 mounts and 7.5 with 32. Two thirds are the price of kernel checks with exact directory times.

## What each change gains

`campaign --no-restore --files 2000 --bytes 32MiB`, 4 mounts, the last of three steps of 6 s, one run each. Linux 7.3 on the path that 6.18 takes
(`FIRN_INVALIDATE_ONLY_TIMES=0`). The load average was up to 500 and under 3,100 operations a second were achieved, so only the counts mean much, and more dentries expire for each operation than at a high rate.

| | FUSE requests | `GetInode` | Mount's CPU us |
| --- | --- | --- | --- |
| Before | 12.55 | 1.81 | 912 |
| Now | 7.09 | 0.20 | 569 |
| Now, without cached names in private directories | 11.46 | 0.18 | 635 |
| Now, without the inner root | 8.29 | 0.20 | 589 |
| Now, with `--outdated-directory-times` | 5.20 | 0.27 | 454 |
| 32 mounts, before and now | 14.32, 8.83 | 2.29, 0.48 | 1,279, 1,093 |

The fall of `GetInode` comes from the checks under the permission lease, the longer leases and the sweep that no longer asks about files without pages; they were not measured apart.
On 3,000 mounts the median fell from 60 to 18 ms, together with the other changes of that day.

## Who checks

The prototype in which the mount checks had no `default_permissions` and no `POSIX_ACL`, and served `ACCESS`.

| | Requests | Of 8 scripts on permissions |
| --- | --- | --- |
| The kernel checks. Chosen | 7.09 | All pass |
| The mount checks, and the kernel caches no name in a private directory | 5.39 | 6 fail |
| The same with those names cached, which skips their search permission | 3.17 | Not run |

It failed for hard links, a denied removal of a mount point and `..`, which more code could partly repair. It cannot refuse a watch on a private directory, the reopening of a
FIFO or the read of an execute-only program, because those send no request. So it was not kept behind a switch.

## One timeout for permissions and times

The kernel caches a directory's permissions only with its times. It also drops the ACL before each `GETATTR`, so a check without a timeout costs two requests.

| Option | Outcome |
| --- | --- |
| Lease the times again after each change | The earlier design: a round trip for each check, and a revocation for each change |
| Answer a check from the permission lease, without a timeout. Chosen | `/proc/PID/syscall` (4 us with an open descriptor) recognizes a change, and otherwise `stack` (15 us) tells a check from `stat`. Together 14% of a saturated loop |
| Expire a child's dentry, which on 7.3 invalidates only the times. Chosen where a probe finds that | No check and no inspection in a serial test of one writer. It needs a lease, which the shard refuses while any change in the directory is unacknowledged, and the directory's lock within 1 ms. On the loaded machine the main job gained only 0.2 to 0.5 requests, for up to 0.3 more RPCs and no less CPU time. No quiet 7.3 machine was measured |
| `NOTIFY_STORE` of 0 bytes, which needs no lock | Kernels have refused it for directories since May 2026. Not built |
| A `readdir` by the mount, which invalidates only the atime | `ls -l` does not ask for the atime, and would show an old mtime. Not built |
| Give a check the caller as the owner, which skips the ACL | Other users' concurrent checks read the same inode. Not built |

After only the times are invalidated, the mount has no lease on the other attributes. So the revocation of the directory's name now invalidates it too, for `..`, and a change of its
atime counts as one of the permissions.

Wrong guesses:

- I added a flag to get leases on contended directories. The shard never treats a directory's times as contended.
- A refused lease was requested again after 2 ms, which added 0.5 RPCs for each operation under overload. The interval now doubles.
- Keeping descriptors in `/proc` open grew the descriptor table, and each growth stopped the loop for 30 to 45 ms. It is now reserved at the start.
- I expected `LookupGuard` to read `/proc` at most lookups. It does at 2% of the operations. But after a directory's rename on its own mount, it cleared the timeouts for 30 s, which kept the outdated record that it had acted on.

## Long kernel timeouts: not built

They would save 0.8 requests with 4 mounts and about 2 with 32. But `access`, `chdir` and `O_PATH` on a cached directory send no request, so a paused mount would give outdated answers. A walk can begin in any directory, so each edge
of the tree needs a short timeout at one end. A watchdog process would cover `SIGSTOP`, but not a paused machine.

## The root's ACL

Linux 7.3 never caches it, because the root inode is older than the reply to `INIT`; `FUSE_DEV_IOC_SYNC_INIT` did not change that. So the mount point shows a subdirectory of that inode. The cost is `/.firn-root` in `mountinfo`, which broke `mount -a` at first.

## Cold paths

A lookup names one component, so the mount reads the caller's path as a hint. A path of 8 directories on 5 shards takes 5 requests and the last component's.

One request in all is impossible without forwarding between the shards: the top three levels are spread, and each FID comes from the shard before. Nor can a mount that was silent for 1 s use any
lease unasked, or a change would have to wait for it for longer. So the requests for directories that the mount has seen before run at once, and cost one round trip together.
Renewing session leases by polls was rejected by counting: it takes more requests than it saves, and every change would wait for idle mounts.

On a starved host, a prefetch's timeout of 1 s counted as a long wait for the shard, and made the next call fail at once. Only the time until a request's deadline counts now.

## The simulator

It now checks directories' mtimes, shows stacks, and has both kernels' behaviours. It found both planted bugs within 7 seeds: times that are never invalidated, and a `stat` taken for a check. Not
waiting for a reply in flight went unnoticed in 200 seeds; `kernel_model_test` shows that race on Linux.

## Next

- The `GETATTR` after the lookup of a file in a contended directory is 0.5 requests. A timeout of one tick would remove it, but a starved thread could then show old attributes through `O_PATH`.
- At one call a second, the scans of `/proc` for working directories and mounts are over half of a mount's CPU time.
