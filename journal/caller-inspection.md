# What the mount learns about its callers

2027-01-08. A FUSE request carries a thread id, a uid and a gid. It does not say which system call it belongs to, nor the
caller's other groups. The mount had come to ask `/proc` for both on ordinary calls: 4,000 calls by a group member below a
directory of mode 0750 opened it 26,000 times. The rule is now that an ordinary stat, create, rename or unlink reads nothing
there but the groups, from a cache. `test_caller_inspection.py` counts the opens.

## What was removed

| Mechanism | Before | Now |
| --- | --- | --- |
| `ReplyMonitor` | Recorded every reply with a timeout, and probed each thread that stayed silent for 25 ms | Deleted. No real mount had shown its race. The 100 ms margin stays |
| `RenameLoopGuard` | Read the caller's system call at each lookup of any ancestor of a cached name, and below any name without a lease | One hash lookup. It asks the shards first, and the caller only if a dentry is really outdated |
| Supplementary groups | Read for each request that they decide | `GroupCache` |
| Tables by thread | Five on the lookup path | One `CallRecord`, found once for each request |
| `MountContext` | Ten public components for every handler | Deleted. Each handler's constructor names what it uses |

Deleting `RenameLoopGuard` was an option, but the tests of former ancestors in `test_moved_directories.py` were written for
errors that real mounts gave. Two tables by thread remain off the path of a fast call: `LockQueueMonitor` has one for
each lock that a slow request has held, and `FaultSuspender` one for failed restores.

`perf stat` on the four mounts during `campaign --files 2000 --bytes 50MiB --directories 300 --rate 2000 --duration 6s`: 12,000
operations by a group member below two directories of mode 0750, with a restore and 16 blocked readers. Three alternating runs, at a
load average of 100 to 145 on 32 cores. Only the opens are exact: the event loop polls while it waits, so CPU time and system calls
vary with the load. For the second and third row, the mechanism was switched off in the old code.

| After this step | CPU time for each operation, us | System calls for each operation | Files opened |
| --- | --- | --- | --- |
| None | 761, 694, 648 | 79, 76, 82 | 115,954, 119,597, 118,336 |
| No `ReplyMonitor` | 665, 558, 642 | 75, 70, 71 | 108,524, 107,941, 108,876 |
| `RenameLoopGuard` off the lookup path | 466, 442, 446 | 46, 55, 50 | 64,827, 62,080, 64,232 |
| `CallRecord`, with groups for each thread | 442, 409, 402 | 39, 39, 32 | 13,679, 12,042, 14,429 |
| Groups for each process, and no inspection because of slow shards | 511, 426, 370 | 44, 33, 43 | 2,147, 2,163, 2,144 |

The last step's gain is below the noise in CPU time. Of its opens, 2,048 are the first read for each of 512 threads on 4 mounts. As root
(`--protected-levels 0`, two runs), the opens fell from 15,500 to 37. CPU time went from 421 and 535 to 423 and 463 us, and system calls
rose from 58 and 102 to 72 and 192; I put that spread down to polling, but did not check.

## The groups

| Option | Outcome |
| --- | --- |
| `default_permissions` | Not built: it doubles the requests (`kernel-caching.md`) |
| By uid, or from the user database | Wrong: two processes of one user can have different groups |
| For each thread, 1 s | Built first. A single-threaded test passed. In `campaign`, each of 512 threads visits a mount about once a second, so over half of the operations still read `/proc` |
| For each thread, 30 s | Not built: a reused thread id would get another process's groups for that long |
| For each thread at first, and then once a second for each process. Chosen | Only a thread without `CAP_SETGID` shares, since it cannot change its groups by itself, and only if its own last read gave the same list |

A second wrong guess: a verification of a path that timed out marked its ancestors as outdated for 30 s. On a busy machine that
brought back an inspection for every path walk. Only an answer from the shard marks them now.

The kernel caches no name in a directory that some user may not search, since it would skip the check. Such a component
still costs one request, which leases answer. Caching it because an ancestor is at least as strict would be wrong for a
process that has inherited a working directory below that ancestor.

## Callers that /proc does not show

A caller outside the mount's PID namespace has thread id 0. The mount took its groups for empty, so a file of mode 0604
became readable by its group, and it allowed every open of a FIFO. With `unshare --pid` and no new `/proc` it was worse: the ids
named other processes. The mount now checks both at its start, and treats such callers as invisible.

- The groups are sent as one id that no group can have. The permission check, which the shards share, then grants only what it
  would for any set of groups. That needed no new field in the log.
- A FIFO or socket needs ownership, or both read and write permission.
- Two equal renames on two mounts could both succeed, because the kernel sees one inode under both names. Without the caller's
  system call, the first two lookups of a file that has moved get a placeholder, since one call can look a name up twice. An open
  of a placeholder fails with `ESTALE`, and the kernel's retry gets the file. Failing the lookup itself would have used up that retry.
- The namespace tests, run with every caller invisible, found more. A directory that escaped a rename over it was marked as dead,
  since the removal named no expected inode. Such callers' lookups are now recorded by name, which suffices under the directory's lock.
  A working directory never followed a move; it now counts as used until the kernel forgets it. And any thread's `close` ended a large append.

What stays open: all invisible callers look like one thread, so a queue on a kernel lock cannot be told from one long-running
program. Rejecting after 9 s would fail every `rm -r` on a slow network, so such queues were not bounded until the probe of `lock-queues.md`. `RENAME_NOREPLACE` can
give them `EEXIST` for `ENOENT`, and a rename next to an outdated dentry the kernel's `EINVAL` or `ENOTEMPTY`.

## RENAME_NOREPLACE

The kernel looks up the source, then the target, and returns `EEXIST` without a request. If another mount made the same rename in
between, the two names never existed at once: 36 of 1,000 races still gave that after my first fix. It answered the target's lookup
with `ESTALE`, but after a failed revalidation the kernel only looks the name up again. The second fix let `ESTALE` reach the
program, when the kernel's one retry had been used already. Now a target that the caller's paths identify is reported as absent,
and the shards decide. `ESTALE` remains for a directory, and for a first attempt whose two names are equal.

The caller is inspected only if its previous lookup found the same inode, or a name that has no lease now (at first: that lost it within 10 ms; see `bugs/noreplace-after-a-delay.md`). That search
also found that any retry made its names look cached for 100 ms, which cost the next rename of them its own retry.
