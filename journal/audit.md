# The independent audit

The audit was written from the requirements and the manual, without the product's own checkers. `docs/guarantees.md` lists
the promises, and `docs/design/testing.md` describes the tool.

## Promises and their coverage

| Promise | Checked as |
| --- | --- |
| A namespace call ends within 30 s, and within 10 s under one fault; no cycle of waits | A1, A2 |
| Release only after verified copies; a restore returns the archived bytes | H1, and D1 on released files |
| A restore that races a delete or rename has one outcome | H2, N1, and content that follows from the inode number |
| Acknowledged changes survive crashes and old disks, and are applied once | N1, N2, by a final scan of the whole run |
| No purge before the unlink is durable | A purge delay of 1 ms, power cuts, and then D1 and G1 |
| Queued requests survive; each restore is counted once; nothing leaks | H3, H4, G1 |
| Write and truncate do not wait; close-to-open; appends; the table of errors | A1, D1, D2, A3 |
| Scale, lease caps, roles | Not by this tool, which only samples the lease count. Other tests cover them |

## Runs

The local runs had 3 mounts and up to 33 client processes, on a 32-core machine whose load average was 40 to 100 from
other work. The others had 3 server and 2 client virtual machines of 4 cores, 4 mounts, and up to 44 client processes;
there a power loss drops unsynced writes. Counts are of recorded calls and events.

| Run | Code | Load | Records | Faults | Violations under the final checker |
| --- | --- | --- | --- | --- | --- |
| Machines 1 | Before the fixes | 270 s | 290,000 | Power loss: 5 of one server, 5 of all servers, 1 of all machines. 4 partitions | 18: findings 1 (4), 2 (1), 5 (4), 8 (1), and 8 torn cells |
| Machines 2 | Before the fixes | 190 s, disks at 1,000 operations/s | 181,000 | 8 power losses of all servers, one during recovery from another. 2 partitions, one of a client for 38 s | 12: findings 1 (4), 3 (2), 4 (1), 5 (1), 8 (1), and 3 torn cells |
| Machines 3 | Fixes 2 and 5, first version of 1 | 105 s | 175,000 | Power loss: 2 of one server, 1 of all servers, 1 of all machines. 1 partition | 1: finding 3 |
| Local 1 | The same | 300 s | 346,000 | 49, of all 33 kinds | Finding 1 (1); also 5 times finding 7 and 9 refused releases, before the checker knew them |
| Local 2 | All fixes | 330 s | 357,000 | 50, of all 33 kinds | None |
| Local 3 | All fixes, and later changes to the servers | 240 s | 306,000 | 41 | 2: findings 9 and 10 |

No run lost an acknowledged name, byte or request, purged a copy early, or leaked anything. The restore counters were
exact under faults in the runs that measured them (machines 1 and the local ones). The slowest namespace call took
10.2 s, on a mount that was cut off; the slowest `close` 20.0 s and the slowest read 38.9 s, both in the 38 s partition.
No stall of the machine overlapped a slowest call. No run lasted an hour.

### After the second reading

"Strict" is the same record, checked without the exemption for finding 7. Counts are of calls.

| Run | Commit | Load | Calls | Faults | Violations | Strict |
| --- | --- | --- | --- | --- | --- | --- |
| Local, seed 201 | c562a90 | 330 s | 394,000 | 43 | None | 1: finding 7 |
| Local, seed 202 | 00b79cd | 130 s | 190,000 | 20 | None | 1: an `ESTALE` lookup |
| Machines 4 | e67016b | 150 s | 252,000 | Power loss: 2 of one server, 2 of all servers, 1 of all machines. 2 partitions | 1: finding 13 | 4 groups with `ESTALE` |
| Local, seed 203 | c2e704c | 90 s | 128,000 | 16 | None | No lookup had `ESTALE` |

None lost or leaked anything. On the machines the slowest namespace call took 10.0 s. An earlier run there was never
checked, because its record was discarded by mistake. Finding 11 is from one of three runs of 60 s during the fixes.

## Findings

Every wrong answer came from the layer between the mount and the kernel, which the simulator does not contain, and none
needs a fault.

**1. Two mounts made the same rename, and both succeeded.** That breaks claiming a job by renaming it. The kernel looks up
the source, the other mount's rename commits, the kernel looks up the target, finds the same inode, and returns 0 without
a request. Options:

| Option | Outcome |
| --- | --- |
| `ESTALE` for the second lookup | Rejected. The kernel swallows it in a revalidation and asks again, and that cannot be told from the one retry of a `stat` |
| `ENOENT` for it | Rejected. The lookup may be a rename's source, after an earlier `stat` of the old name |
| A placeholder inode, only if the thread is in a rename | Chosen. The rename reaches the shard, which decides by name |

The first version read `/proc/PID/syscall` up to 100 times while it said "running". Under load the test still failed
once in 222 rounds, so it now sleeps between reads. That file is read only when an inode shows up under a second name.
Allowing such a no-op in the model explained all 9 unexplained histories of file names, which confirms the cause.

**2. A live directory answered `ENOENT` to everything on one mount.** That mount renamed over the directory while another
moved it away. The client noticed the changed target, looked it up again and succeeded; the kernel then marked the
directory that it had seen as dead. A rename or rmdir now removes only the directory that the kernel saw, and otherwise
returns `ESTALE`, so that the kernel starts again.

**3. A reader got zeros in place of appended data.** After a local append the kernel extends the size by itself, over the
padding of a cached last page. The first two attempts at a test, a fixed sequence and a single mount, passed on the old
code. With appenders on two mounts, 13 of 2,965 reads had zeros; after the fix, 0 of 3,208. An append now drops the last
cached page before it returns, and a reader that opens a file which its mount is changing bypasses the page cache.

**4. A reader stopped at an old size** while its own mount truncated the file. The likely cause is that the kernel ignores
sizes in replies during a local change; the second half of fix 3 addresses that. It occurred once, and has no test of its
own.

**5. `read` returned `EAGAIN`** in a partition, from the size request that the kernel makes at the end of a file. It is
now `ETIMEDOUT`. Only the audit tests this.

**6. `O_TRUNC` of an empty file kept its set-user-ID bit.** Found by running 57 edge cases (odd names, sticky and
set-group-ID directories, users without permission, holes, mmap) on Firn and on a local file system. The others that differ
are in the manual: modes of FIFOs and sockets, `fs.protected_hardlinks`, and `ESTALE` in a removed directory.

Findings 7, 10, 11, 13 and the rest of 9 were fixed later, as `directory-nodes.md` describes; below is their state before.
Findings 7 to 10 were followed up, and 11 to 13 found, by a second model that wrote neither the product nor the audit.

**7. Partly fixed: a lookup fails with `ESTALE` after another mount has moved the directory.** A directory has one dentry.
To move it to another parent, the kernel tries the mount's rename lock and the old parent's lock, and gives up if either
is held. Two cases needed no rare timing, and their tests fail on the old code: a `rename` of such a directory, which holds
the rename lock itself, and a lookup during a stream of unrelated renames.

| Option | Outcome |
| --- | --- |
| A placeholder in a rename, however old the dentry | Chosen. Ends the first case |
| Free the old dentry before the reply | Chosen. Ends the second case, unless the directory is in use or the old parent stays locked for 50 ms |
| Wait up to 500 ms for a running rename | Chosen, but it cannot see a rename that holds the rename lock while it waits for a directory's lock |
| Wait again in the kernel's repeat of the lookup | Dropped: 1 failure in 67,000 lookups against 1 in 45,000, which shows no gain |
| A second node id for the moved directory | Not built. It would always work, but changes through one id would leave the other's dentries stale, and `getcwd` would fail |

The audit holds directories open while it moves them, and still meets this about as often as before.

**8. Fixed for short outages: a rename got `EAGAIN` at once, 5 to 10 s after all servers had restarted.** Older renames had
queued for 9 s on the mount's rename lock, and the rejection that drains the queue also hit new calls, although the shards
were back. The limit is now 11 s after a long request has succeeded. A queue older than that is still rejected as a whole.

**9. Fixed: `link` got `ENOENT` for a file that had a name.** A rename on the same mount had seen that file as its target,
another mount moved it away, and the kernel lowered its link count to 0. The new test fails on the old code in its second
round. A rename or unlink now removes only the file that the kernel saw, or returns `ESTALE`. The kernel repeats a call only
once, so in the repeat the name gets a placeholder, and any file may be removed. From reading the code, the count can still
reach 0 wrongly if it changes between the lookup and the removal of the same file.

**10. Open: finding 7 after a rename on the same mount.** The shard moved another directory than the kernel did, or the
kernel moved a placeholder. Requiring the source that the kernel saw would not cover the placeholder, and would only move
the `ESTALE` to the rename. The measures for 7 apply. The checker reports what remains.

**11. Open: a mount finds the old name of a directory that it is renaming.** The rename had committed, another mount got
`ENOENT` for the old name, and 2 ms later another thread of the renaming mount found it in the dentry cache. The rename
returned 5 ms after that. A mount cannot invalidate a dentry whose parent its own call has locked. Waiting for the dentry's
timeout first would add up to 1 s to each `rmdir`; a real fix delays other mounts' reads until the kernel has the reply.

**12. Fixed: finding 1 had a second path.** With an outdated dentry the kernel looks up the target twice, and the winner's
rename could commit between the two. The mount compared the second answer with the first instead of with the source.
The existing test failed in each of 4 runs. The mount now remembers the last two names of each thread.

**13. Two mounts made the same rename of a directory, and both succeeded.** Seen once, in machines 4. The directory
was moved once. The cause is not confirmed. A candidate: a thread counts as repeating a call for 500 ms after an `ESTALE`,
even in a later call, and then gets no placeholder for a source that came from the dentry cache.
Since `81aa537` a moved directory gets a new node, so the kernel no longer sees one inode under both names, with or without a placeholder.
It has not recurred in any later audit, and `test_only_one_of_two_equal_renames_succeeds` now races directories too.

A release before the rebuild of a lost archive copy exited with 1 and the advice to archive the file. It now exits with 75.

## Second reading of the changed checks

| The checker was made to accept | Do the requirements allow it? | Verdict |
| --- | --- | --- |
| `ESTALE` for a name to which another mount has moved a directory | No. It is a definite error, but an acknowledged change must be visible on every mount at once | **It hides a fault,** finding 7, which is only partly fixed. The later runs were also checked without the exemption, which was then removed. So `test_audit.py` fails whenever the fault occurs, an estimated one run in four to ten, until it is fixed |
| `ESTALE` for a rename or rmdir that overlaps another mount's | As a definite error that applies nothing, yes; but the design has the client repeat its lookup | Accepted as a documented limit: the kernel repeats a call once, and the alternative is finding 2 |
| A refused release while an archive copy is rebuilt | The refusal is required. Exit status 1 is wrong, since 75 means "retry later" | **It hid a fault.** Product fixed, exemption removed |
| A cell torn by a concurrent write | Yes. Data is only close-to-open consistent, and a local Linux file system tears such reads too | Accepted. Each byte must come from a write that the read may see, a covering change must be in progress, and a short cell fails |

## Mistakes in the checker

- It assumed that a read never sees part of a 512-byte cell. Linux does not lock a page against a concurrent write. The
  recorder now keeps the bytes of such a cell, and each must come from a write that the read may see, while one is in
  progress. The first two runs lack those bytes, so their 11 torn cells cannot be judged. The
  later runs have none that fails the byte check.
- It counted the marker of an incomplete record when it chose the longest read of a log.
- The first search kept all possible states. With 50 ms of clock error it did not finish a 270 s run in 100 s. A
  depth-first search that takes matching reads eagerly checks the whole run in 44 s.

## A proposed fix for finding 11

Not built, and wrong for a rename across shards (`directory-nodes.md`). A mount acknowledges the revocations of its own directory rename before the kernel has moved its dentry. The
coordinating shard could always add a revocation of the new name to the reply of such a rename, and the mount could
acknowledge it only after the kernel's invalidation of that name has returned, which is after the rename released its
lock. Other clients' reads already wait for that acknowledgement, and the other shards commit only after it. It would
replace the lookup that `KernelCache::RestoreLeases` makes before the reply, which would otherwise wait for itself.

# The second audit

2027-01-07, by a model that wrote neither the product nor the first audit. It fixed findings 14 to 18 itself, so those
fixes have had no independent reader.

## New promises

| Promise | Checked as |
| --- | --- |
| Files around the inline size keep their bytes through write, append, truncate, archive, release and restore | D1, D2. The audit now runs with the default inline size, and has shared files that keep crossing it, logs with an inline first record, and `futimens` before `close` |
| A directory stays usable while another mount moves it | N1, by calls through a descriptor that stays open |
| A `chmod` takes effect at once for cached lookups | N1, with the mode in the model and lookups by another user |
| No `ESTALE` from a rename or rmdir whose parents are open | A3. The last exemption for it is gone |
| Absent names in a client's own directory; hard links | N1, as before. Also 11,000 steps against a model, with 0 to 30% of the changes on a second mount |
| Admission control, FIFO permissions | Not by this tool. `test_many_clients.py` and `test_permissions.py` cover them |

My first version made its directories with mode 0700. The kernel caches no dentry in those, so that run tested little.

## Findings

Again all but one are in the layer next to the kernel, and none needs a fault. Findings 16 and 17 are older than the
first audit. They appeared when the same workloads ran with pauses of 4 ms instead of 60 ms, and without faults.

**14. Fixed: calls took 27 s and failed with `EAGAIN` on a healthy cluster.** See `directory-nodes.md`.

**15. Fixed: `link` and `opendir` returned `ESTALE`** when other mounts removed the name in both of the kernel's attempts
(2 of 850 links). The repeat now gives `ENOENT`. A repeat that takes over 500 ms, or a `stat`, can still get `ESTALE`.

**16. Fixed: an acknowledged write was stored with zeros in it.** The kernel copies a write into its pages, unlocks them,
and sends the request from them. If a `stat` by another thread meanwhile brings another mount's truncation, the kernel
zeroes the page behind the new end. The checker saw it once in 5,400 writes. A directed test lost bytes in 2% of 8 KiB
writes and 44 to 57% of 256 KiB writes, and after the fix in 0 of 4,559.

| Option | Outcome |
| --- | --- |
| Have the kernel discard replies that change the size | Not built. `SEEK_END` and reads would use the old size |
| Answer a suspect write with a short count or `EINTR` | Not built. The mount cannot tell which reply the kernel accepts, and real zeros look the same |
| Direct I/O for every descriptor that may write | Chosen. Reads through `O_RDWR` lose the kernel's cache, whose cost was not measured |

Before Linux 6.6 such a descriptor cannot be mapped with `MAP_SHARED`, and `--allow-shared-mmap` goes back to cached
writes. No such kernel was available, so that branch has only been compiled.

**17. Fixed: a reader stopped at an old size,** or read zeros up to one (3 of 21,000 reads; then 0 of 16,500). It is finding
4 without its precondition: the kernel also discards a size that races an invalidation, or a change that begins after
the open. A file whose reported size has changed in the last 1.2 s is now opened for direct I/O. Only the audit tests this.

**18. Fixed: `firn hsm state -r` showed a file as released without an archive copy.** It was unlinked between the listing
and the request for its inode, and an unlink retires the copy. Only the audit tests this.

**19. Open, and in the manual.** After another mount has moved `p/q` to `q`, a process that works in it gets `EINVAL` for
moving `p` into it, and `ENOTEMPTY` for a move over `p`. The kernel decides that from its old dentries, without a request.
The checker has no exemption for it; the workloads hold a directory across a rename between parents only briefly, and no
run has met it. A `flock` on such a directory also does not exclude one through the new path.

**20. Fixed: a failed rename over a working directory broke its `getcwd`.** `/bin/pwd` hides that by walking `..`. Now only an empty
target gets a placeholder. That first brought back `ESTALE` if another mount moved a non-empty target meanwhile (1 of 19,000
renames in `fast_races`); such a rename now fails with `ENOTEMPTY`, as it would have at its lookup.

## Second reading of the tests changed since db3e207

| Change | Verdict |
| --- | --- |
| None, but the 1 KiB files of `test_node_faults.py` and `test_membership.py` had become inline | **Weaker:** a faulty data node met no write of the load. Restored |
| The audit's inline size set to 1 KiB | Slightly weaker, and not the default. Replaced by the sizes above |
| The deadline for progress of a rebuild adds twice the transfer time of a missing copy, and the benchmark's that of the largest file | Longer, and accepted: the old ones were physically impossible for some datasets and are no promise. Leaks still have 60 s |
| Simulator: 2 s for a whole directory rename, not for each attempt; read leases checked directly; `--contended`; stalled completions | Stricter |
| Simulator: the monitor ignores a mutation that only sets `mtime`, and the item of a commit | As strict. Both are new, and the caller checks the time |
| Simulator: half of the seeds store small files inline | Accepted. The data nodes get fewer writes in those seeds |
| Leases left after the turnover test: one for each mount instead of one more each minute. No exceptions for pjdfstest | Stricter |
| `FILE_SIZE` of `test_membership.py` from 4 to 9 KiB; `--fault-rate` | As strict. The option is off by default |

## Runs of the second audit

The local runs had 3 mounts and up to 45 client processes, at a load average of 20 to 270 from other work. The machines
were 3 servers and 2 clients of 4 cores, with 4 mounts, one of them with `--cache-file-names`.

| Run | Commit | Load | Faults | Violations |
| --- | --- | --- | --- | --- |
| Local, seed 301 | e958882 | 150 s, without cached dentries | 31 | 1: finding 18 |
| Pauses of 4 ms, small files, twice | e958882 with fixes 14, 15 and 18 | 40 and 30 s | None | 17 and 7: findings 16 and 17 |
| Local, seed 302 | 1f00834 | 240 s | 40 | None |
| Local, seed 303, `fast_races` | 719dbe7 | 120 s | Yes | 1: the `ESTALE` under finding 20 |
| Local, seed 304 | 78ecc8b | 330 s | 55, of all 33 kinds | None |
| Machines 5 | 78ecc8b | 45 s of `restores`, 90 s of `races`, 75 s of `fast_races` | Power loss: 4 of one server, 3 of all servers, 1 of all machines. Partitions: a server with a client, one server in one direction, and three ways | None |
| `test_audit.py`, 6 times | 78ecc8b | 29 s each | At least 3 each | None |

In both runs on 78ecc8b the restore counters were exact and nothing leaked, with a purge delay of 1 ms. The slowest
namespace call took 9.1 s locally and 11.0 s on the machines.

A directed test for the last fix of the link count (`directory-nodes.md`) got a wrong `ENOENT` beside 6 of 1,166 successful links
before it, and none beside 1,768 after it.

## Second reading of the last changed checks

By a model that wrote none of these changes. It read the code and ran nothing.

| Change | Verdict |
| --- | --- |
| 51e79a4: the simulator truncates a file after appends of a tenth of the fast tier | The checks are as strict, and the change enforces what the scenario already assumed. The workload is narrower: seeds with a tiering policy lose their files above about 11 typical sizes. **Not shown to hide no fault:** a refusal is documented only after 3 s with nothing to archive or release. The record of seed 7085735 explains 177 of the 384 KB in use, and releasing the other 207 KB would have made room. The seed now draws other calls, so its passing would prove nothing. Replay it on 78ecc8b to see why those bytes stayed |
| 9932746: the fault tests' new files are on the data nodes | As strict as before inline files existed. No limit or assertion changed. Inline files meet faults in the audit and the simulator instead |
| f4ff0b6 and 14b9e71: the audit's inline size, open directories and modes | Stricter. `ESTALE` from a rename or rmdir is no longer accepted. `EACCES` became a model error, but the model allows it only for `search` under a mode that denies it. Most new files still reach the data nodes |
| 6f153b2: `fast_races` | As strict. It adds a profile, and the default is unchanged |

**e468b15, the choice of a replica after a timeout, has a case in which a client never reaches the leader.** Let the hosts
be A, L, B in that order. A is silent to the client, the leader L has timed out once, and B answers without naming a
leader, because it is cut off from the other servers or lacks the replica. After A's timeout `SkipSilentNode` prefers B
to L. After B's answer `SkipNode` wraps around to A. B never gets a silence time and L's never expires, so this repeats
in every call until A answers, B learns the leader or the map changes. The old code went from A to L. With three hosts it needs
a partial partition, in which L still reaches A; with an extra host as B, a dead A and one earlier timeout of each other
voter suffice. It costs availability, not a right answer. A fix: record a time for an answer without a leader too, and
use one rule for both, so that every host gets its turn. The commit has no test.

After the last two changes to the product (the router, and repairs from drained nodes), a local run of 150 s with seed 777
on bc7e670 found no violation.

# The third audit

2027-01-08, by a model that wrote neither the product nor the earlier audits. It wrote the fixes of findings 21 and 23 to 25 itself.

## Promises and the checks that cover them

| Promise | Source | Checked as |
| --- | --- | --- |
| Namespace calls end within 30 s, and within 10 s and without an error under one fault; only reads of released data wait | Requirements, guarantees, mount | A1 to A3 on every call, now also under the main job's mix in directories that are being restored |
| Release only after durable, verified copies; a restore returns the archived bytes | Requirements, hsm | H1 sees only the reported state. The real check is D1 after wipes, rollbacks and power losses of archive nodes |
| A restore that races an unlink or rename has one outcome | Requirements, hsm | H2, H4, N1, D1 |
| Acknowledged names, attributes, data and requests survive every fault | Requirements, guarantees, replication | N1, N2, D1, D2 and H3, by reads during the race, 120 s later, and for the first directories at the end of the run. **New:** a removed tree never returns |
| No purge before the unlink is durable | Requirements, hsm | A purge delay of 1 ms with power loss, and then D1 and G1 |
| A crashed mover's work is swapped once and leaks nothing | Requirements | H4 and G1. **New:** an empty cluster has deleted its segment and volume files |
| Stale leases do not pile up; memory, descriptors and disk use are bounded | Requirements, locking, replication, storage | **New:** G3 |
| File locks exclude across mounts and failovers, data is coherent under them, and a mount that lost one gets `EIO` | README, posix | **New:** D3, A3 |
| Extended attributes are coherent and durable | posix | **New:** N1 |
| A working directory follows a move on another mount; no wrong `EINVAL` or `ENOTEMPTY` below it | mount | **New:** A1 on `getcwd`, N1 on renames into and out of held directories |
| Redundancy returns without an operator | guarantees, storage | A4: within 60 s of every fault |
| Not by this tool: the three failure scenarios at full size, tiering and `ENOSPC`, corrupt disks, membership, import, certificates and ACLs, mappings, holes, large appends, overload, speed | | The system tests of those names, the simulator and the benchmarks |

## Can it detect violations?

Besides the planted histories of `test_audit.py`, defects were planted in the product and run on real mounts.

| Planted defects | Run | Reported |
| --- | --- | --- |
| Permission and layout leases not revoked; an unlink keeps the archive copy | 50 s | N1 11, D1 203, D2 1,259, D3 2,185, G1 2 |
| A retry is applied again; a write keeps a running archive attempt | 50 s, 10 faults of metadata servers | D1 1. **The repeated retry was missed** |
| The same | 70 s, 8 kills of metadata servers | D1 32, N1 1 (`EEXIST` from a create of a new name) |
| The shard leaks 2 KB for each mutation and a descriptor for every 500; empty volumes are not deleted | 1,295 s, all faults | G3 for that memory (410 to 736 MiB), those descriptors (589 to 863) and that disk use (683 to 1,177 MiB); G1 |

In the last run only the processes that were never restarted showed the leaks. The other archive node, which was wiped
every few minutes, passed. The limits of G3 were written before the first run and have not changed.

## Findings

**19 again, now fixed.** The first rehearsal met the wrong `EINVAL` once in 120,000 renames. The descriptors were about
1.3 s old, and the call had queued for 1.1 s on the mount's rename lock. The manual called it a limit, but it is a wrong
answer under default settings. `directory-nodes.md` has the fix. The workloads now rename into and out of held directories.

**21. Fixed: worker threads never exited.** A pool kept the threads of its largest burst, up to 256, and each fault gave a
chance of a larger burst. In 20 minutes an archive node grew from 23 to 199 threads and from about 60 to 100 MiB. A thread
now exits after 10 idle seconds.

**22. Fixed: the first fix of 19 was incomplete.** A run without faults had 2 wrong `EINVAL` and 2 `ESTALE` in 226,000
renames. 8a77e79 had meanwhile changed those cases. With only the directory workloads, and eight times as many renames through
held directories, the build before it had 6 violations in 15,700 renames, and one after it only finding 23 in 39,800.

**23. Fixed: a rename of a directory to its own name returned `ENOTEMPTY`,** if the source's parent was an outdated descriptor
below it. The new test fails on the old code. The same stress then had no violation in 43,900 renames, which is too few to
exclude further cases of that rarity. The fix needs a source path of one component.

**24. Fixed: `setxattr` returned `EOPNOTSUPP` in a partition.** The mount answered `EAGAIN`, which the kernel's
`__vfs_setxattr_noperm` turns into that. It now answers `ETIMEDOUT`.

**25. Fixed: opening a directory gave `ENOENT` while another mount renamed over its name.** Fix 15 answers `ENOENT` in a
repeated call whose inode is gone, which is wrong if the name existed throughout. Such a call now opens the removed directory.
By the code, the `fstat` in libc's `opendir` then gives `ESTALE`, as for any directory that another mount has removed.

**26. Fixed for `read`: a reader got zeros in place of appended bytes.** The audit saw one corrupt record in 196,000 reads of
logs; the stored data was right. A directed test needs no fault: two mounts append, and on one of them a process follows the
file through the page cache while others call `stat`. The mechanism is not established. The guess is that the kernel zeroes
the rest of a page when it applies an old size, after the mount has dropped that page.

| Option | Reads with zeros | Cost |
| --- | --- | --- |
| Unchanged | 17 of 10,900 | |
| Without `EXPLICIT_INVAL_DATA` | 1 of 6,600, beside 3 of 6,900 unchanged | Rejected |
| Direct I/O for read-only descriptors too | 0 of 12,500, and 0 of 18,800 as committed | Chosen. In one run on a loaded machine, a repeated read fell from 1.4 to 0.53 GB/s in blocks of 1 MiB, and from 1.3 to 0.14 GB/s in blocks of 4 KiB |

Mappings, `sendfile`, `splice` and `--cache-file-data` still use the page cache, and so keep this defect.

## Mistakes in the audit

- A process that had waited on one mount used descriptors of another that had been killed and restarted meanwhile, and got
  `ENOTCONN` outside the fault (12 times in the first rehearsal). Idle handles are now reopened. The check is unchanged.
- The checker allowed a refused release for 5 s after a fault. The manual allows it until the archive copy is rebuilt, which
  took longer with more data, and for 30 s after mounts died together with the servers. The checker now uses these conditions.
  A second model read the change: it is **less strict** in these two cases and in no other, and acceptable, because the manual
  had both before. The first covers every file, not only those whose copy is lost, for at most the 60 s of A4.

## Runs of the third audit

The local runs had 3 mounts and up to about 70 client processes, at a load average of 60 to 150 on 32 cores. The machines were
3 servers of 4 cores and 2 clients of 4 or 6 cores, with 4 mounts. Their clocks were assumed to agree within 50 ms.

| Run | Commit | Load | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Local, seed 401 | 4583fb5 | 30 min | 4.1 million | 210 | 15: findings 19 (1) and 21 (2), and the audit's 12 `ENOTCONN` |
| Local, seed 404 | 89db04d | 28 min | 4.8 million | 196 | None; 38 refused releases under the earlier checker |
| Local, seed 405 | c0a76dd | 22 min | 4.6 million | None | 4: finding 22 |
| Local, seed 406, `fast_races` | 4214906 | 7 min | 1.3 million | 52 | None |
| **Local, seed 410** | aefb571 | **60 min** | 10.9 million | 489 | **3: findings 25 and 26, and G3 below** |
| Machines 6 | aefb571 | 18 min | 2.7 million | Power loss: 5 of one server, 9 of all servers, 2 of all machines, 1 of a client. 6 partitions, 8 wipes, 8 rollbacks, 5 kills, 5 pauses | 1: finding 24 |
| Local, seed 411 | aefb571 with fix 24 | 17 min | 3.1 million | 135 | None |
| Machines 7 | aefb571 with fixes 24 and 25 | 200 s | 412,000 | 4 partitions; power loss of one server, and of all | None |
| Machines 8 | ba7fd3d, with all fixes | 200 s | 366,000 | The same | None |
| Local, seed 412 | ba7fd3d | 10 min | 1.8 million | 81 | None |

**No run of an hour has been free of violations, and none was made after the last three fixes.** Findings 25 and 26 each
appeared once in that hour, so the shorter runs say little about them; their directed tests are the evidence. No run lost an
acknowledged name, byte or request, or left anything behind.

In the hour, 3.3 million calls were of the main job's workload. That is about 900 a second, far below the rate that the
benchmark holds. 1.4 million restores completed and none failed. The slowest namespace call took 9.55 s under a single fault,
close to the limit of 10 s, and 13.2 s in an outage, apart from calls on a paused mount. The slowest recovery took 13.6 s. The
controls recorded no stall of the machine. The check took about 2 minutes.

| Medians in the quarters of 44 minutes without a restart | Memory, MiB | Descriptors | Disk, MiB |
| --- | --- | --- | --- |
| Metadata server | 145, 173, 181, 186 | 341, 341, 337, 343 | 85, 88, 90, 91 |
| Data node | 79, 86, 88, 92 | 127, 132, 124, 137 | 447, 451, 447, 455 |
| Archive node | 57, 64, 67, 68 | 103, 106, 103, 110 | 821, 827, 803, 887 |
| Mover | 35, 35, 35, 35 | 26, 26, 25, 26 | |
| Mount | 42, 44, 48, 50 | 48, 54, 51, 56 | |

Leases were 4,826, 5,048, 4,839 and 5,024. All of these are within the limits, but **memory was still rising** by 4 to 13 MiB in
22 minutes. Caches that are still filling would explain that, and so would a slow leak; only a longer run can tell.

G3 reported the threads of another mount: 15, 15, 14, 21, against a limit of 20.5. That mount had 17 processes in the period,
and the one that was never restarted had 20, 21, 17, 17. So it is probably noise. The limit was not changed.

# The fourth audit

2027-01-08, by a model that wrote none of the changes since 872ef2c. It wrote the fixes below itself, and nobody has read those.

## Promises

Those of the third audit still hold, with the same checks. The new ones:

| Promise | Checked by |
| --- | --- |
| A slow node, or one that clients cannot reach, causes no error and no call over 10 s | A2 and A3 under the new faults `slow_link`, `slow_cpu` and `cut_clients` |
| Subscriptions and longer leases keep names linearizable | N1, also with slow and paused mounts |
| Cached reads and writes are close-to-open consistent | D1 to D3 |
| Not by this tool: wrong metadata disks (H6), the bound of 1.1 s for a dead mount, restarted `sendfile`, mappings, `RWF_APPEND`, key rotation | The system tests and the simulator |

## Runs of the fourth audit

The machine's load average was 60 to 210.

| Run | Commit | Length | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Seed 8101 | 203cdda | 5 min | 835,460 | 37 | None |
| Seed 8102 | fd8851a | 10 min | 1,503,685 | 72 | **4: two for finding F, and two for finding G** |
| Seed 8103 | 12f0bea | 2 min | 253,722 | 13 | None |

The simulator passed 1,500 seeds from 81,000,001 on 203cdda, and 1,500 from 82,000,001 on fc58b9d. No run lost an acknowledged
name, byte or request.

## Findings of the fourth audit

`page-cache.md` has the designs for A, C and H.

| | Finding | State |
| --- | --- | --- |
| A | Overlapping `RWF_APPEND` writes of two mounts lost a synced record, in each of 5 tests | They append, or the commit fails. Silent cases remain with io_uring, hidden callers, plain writes, and `O_TRUNC` against `O_APPEND` (the manual) |
| B | `fsck` reported leaked chunks after 2 of 3 runs of fsx, and none 4 to 8 s later. An uncommitted chunk can be garbage 15 s before its nodes ask | Fixed: `fsck` waits that long |
| C | Zeros while another mount truncates and extends: in 4 of 8 runs with a stalling mount, and in 3 of 4,695 reads on Linux 6.1 | Three causes fixed. None in 7,027 reads on 6.1, or with a stalling mount. The faults are rare, so that is weak evidence |
| D | A hidden caller's repeated write got `ESTALE` again, in 17 of 18 runs of its test on a busy machine | Fixed: 0 of 18 |
| E | After my fix of C, reads stalled for 20 s: a failing fill waited for a thread that waited for its page | Fixed: the slowest read takes 0.5 s |
| F | After my fix of C, a read never returned. Each restart asked for the size, and that reply disqualified the next fill | Fixed, with a test |
| G | Two reads returned zeros beyond the file's size, up to a size from before their `open` | Reproduced, narrowed, and then fixed by a new design; see below |
| H | Before Linux 6.16 another mount can open a file before a mapping's last writeback is committed | Unchanged. A test shows that the commit follows |

In both reads of G, another mount had shortened the file before the `open`, and a `truncate` on the reader's own mount was in
progress. The guarantees excuse zeros for what an overlapping truncation removes, but these went further. The likely cause: an
`open` does not lower the kernel's size, a short read does, and the kernel ignores that while `FUSE_I_SIZE_UNSTABLE` is set, during a
truncation or an extending write. `PrepareShortFill` should refuse a fill while such a call is in flight, and until its reply has been
processed. I have not reproduced it with a directed test, and do not know whether the fix of C made it more frequent. One of those
truncations took 1.04 s, which is close to `kLockedUpdateTimeout`.

That guess was right. With syncs of 300 ms, `test_concurrent_truncation.py` read 3,000 bytes of a file of 100 at its first try. A short
fill now fails, and its call is restarted, while a `truncate` or `fallocate` of that inode is in flight. The window was a whole commit.
What remained was a thread's wakeup at each end of that call, for which the mount gets no request. So short fills no longer lower the
size at all (`page-cache.md`). Two audits of 2 minutes followed, with seeds 9101 and 9102: 533,889 calls, 35 faults and no violation.

## Second reading of the tests changed since 872ef2c

| Change | Verdict |
| --- | --- |
| `RepeatedOpenSessionLeavesNoUnusedSession` counts a forwarded repeat | As strict: two requests, one session |
| A write from a mapping waits instead of failing | Follows the product, but left the failing path untested. Restored with `restore_on_fault` off |
| `sendfile` fails at once only with `restore_on_fault` off | As strict; `test_zero_copy.py` covers the default |
| `test_status_shows_the_oldest_wait` | Lost the wait for a drive and its volume. Restored as a unit test |
| The simulator's drift counts from its start | As strict: the rates are the same |
| `hold_duration` in `test_node_faults.py` | As strict: it keeps the earlier measurement of the rate |
| `own_directories_test.cc` deleted | Five cases moved; `StartIncludesNamesInTheLogAndInIntents` replaces the sixth |
| `reply_monitor_test.cc` deleted with its class | **The promise is weaker**: a stall of over 100 ms can leave a stale name for 1 s, as the mount's limits say. 214 checks beside starved threads, and the runs above, showed none. A stall of the mount has since been reproduced and fixed (`kernel-caching.md`) |
| The seed of `drive_load_test.cc` | Hides nothing: seeds 1, 2 and 3 pass too |
| No jump of the wall clock before the simulator's leak check; exact lease durations; fewer skips for mappings | Stricter |
| Punching a hole in a stub no longer fails; network tests pause the I/O thread; `O_RDWR` for a direct descriptor; the simulator's check of sparse copies | Follow the product, and are as strict |

# The fifth audit

2027-01-08, by a model. It wrote the checks and fixes below, and earlier the fix of zeros beside a truncation; it wrote none of the
features that are new since the fourth audit. Another model read its fixes up to Q and R (`assumptions-third-review.md`); nobody has read S to U.

## Promises

The earlier ones keep their checks. The new ones:

| Promise | Checked by |
| --- | --- |
| An undelete gives a new file with the old content, and cannot fail within `purge_delay` (H7) | The `undelete` workload, before, during and after the purge; the simulator |
| Usage equals the sum over the files (Q1) | A project's report after each undelete, `fsck` for all accounts, and the simulator |
| `firn path` prints the current path | The same workload, for files that nothing renames |
| A repack or retirement loses no copy and delays no call | Random volumes are retired throughout, under D1, A2 and G1; the simulator |
| A backup is consistent, and no call waits for it | One every 10 s under A2 and A3. After a local run its last backup replaces all metadata, and `fsck` must pass |
| Not by this tool: what a restore adopts from volumes (H8), `EDQUOT`, the permissions of undelete, `RWF_APPEND` | `test_backup.py`, `test_quotas.py`, `test_undelete.py`, `test_append_flag.py`, and partly the simulator |

## Findings of the fifth audit

Each fix has a test. No run lost an acknowledged name, byte or request, but finding P could have.

| | Found by | Cause | Fix |
| --- | --- | --- | --- |
| I | 3 of 12,000 seeds: `EAGAIN` up to 6 s after a client's partition had healed | An isolated client looks congested, so an attempt that the partition lost got 6 s more | The client probes its link during that time, and repeats the attempt after a fast answer |
| J | 5 of 40,000 seeds: an open or truncate waited 2 s without a fault. Two were traced to a cause; all five pass now | A reader's open overtook the sole writer's request to share. Or it hid the handle of a cancelled create | Only a later write mode supersedes one. A queried reader closes registrations that precede its own |
| K | 1 of 40,000 seeds: `accept-history` found no leader | Disks from before a replica's move are below the election floor | It lowers the floor, and repeats the move |
| L | 2 audits on 8 cores: `getcwd` kept an old path for 90 s | A check of `/proc/PID/cwd` ran between the reply to `chdir` and the thread's wakeup, and ended the use. This is from reading the code; the test shows the mechanism, not that these two calls met it | A new use lasts at least 1 s. A thread that gets no CPU for longer can still be missed |
| M | 1 audit: `ESTALE` from `open(O_CREAT)` on a slow mount | The kernel's one retry pins its file only within 500 ms, which its own slow lookups used up | Time in requests does not count |
| N | 1 audit: `EBUSY` from a release, just after a mount's link was slow | The shard had not heard of the closes | `EAGAIN` if each holder has been silent for 500 ms |
| O | 1 of 100,000 seeds: a directory move took 2.9 s without a fault | Each retry for a changed project queued last for the move lock | It keeps its age, like other retries |
| P | 1 of 100,000 seeds: my first fix of K failed, with 2 of 3 replicas gone | A halted shard went on moving its replicas. When the right disks returned, the former voters deleted theirs. Three moves would have deleted the shard | No replica moves while any shard is halted. K's fix restarts the former voters. The second reading found that moves still ran before the first report of a storage node; they now wait for that too |
| Q | 1 of 100,000 seeds: a write took 2 s beside a frozen archive | Two refreshes of the map asked only archive nodes | Each refresh asks another node too |
| R | 1 of 100,000 seeds: a shard on old disks served, and then had no leader | It handed over, and no log reached the election floor | Such a leader keeps its leadership. `accept-history` also compares positions, because a move may have been reversed |
| S | 1 of 100,000 seeds: a chunk's third copy was never repaired | A late read of the bad copy marked the new one, in the same segment, while the repair still counted as running | The mark compares the offset too, and a finished repair checks its copy |
| T | 1 of 100,000 seeds: `EXDEV` from a directory's rename | The target's project changed and changed back, which the client took for the refusal of a file with several names | It checks the link count |
| U | 1 of 100,000 seeds: no leader for 12 s after one wiped disk | Another replica was waiting for its second checkpoint, but was reported as current, so the next fault began. An operator would have been misled too | Such a replica is not reported as current |
| **V, open** | 1 of 100,000 seeds (95538352 on 54ad4ec): a listing took 3.0 s, against a bound of 2 s without faults | A node resigned for a slow disk 5 s after its 0.4 s of slowness had ended, and the new leaders waited out a grace period. Probably the median of an idle log's write delays still holds the slow samples | None yet. The call succeeded |
| **W, open** | 1 of 3 hours: `ESTALE` from a `close` on a mount that was paused for 35 s, just after a plain write | By its log the buffered write was discarded. Probably it extended the file, another mount wrote there meanwhile, and the commit took it for a possible `RWF_APPEND`. The mount's table of errors allows that, but the program had not appended. The checker reports one A3, and three H2 because it takes any `ESTALE` for a deleted file | None yet. The write was not acknowledged |
| **X, open** | 1 of 3 hours: a write with its `close` or `fsync` succeeded after 35.5 s, on a mount that was cut off for 35 s. The limit is 30 s | Not established. The record times two system calls together, and another writer of that file on the same mount timed out after 29.9 s | None yet |

L to N did not appear on 32 cores, and all appeared within 7 minutes on saturated machines with 8. **Every batch of seeds found something
new,** so further faults of that rarity are likely.

Three checks were themselves wrong. The second reading agreed, and narrowed the third to a shard that serves.

- The audit stopped a node to copy its directory, and recorded no fault. A release was refused during such a pause of an archive
  node (twice, seed 9202). The pause is now a recorded fault of one server, which excuses only what `pause` excuses.
- The simulator's undelete model identified a deletion by name and sequence number, but each shard has its own sequence
  (3 of 12,000 seeds). The key now has the shard. In one of those seeds the trace shows the two records with sequence 162.
- The simulator judged a purge on old metadata disks against the right disks (seed 95041457). A shard whose old disks lacked
  nothing served, its policy archived a dirty file, and it purged the outdated copy, as it would have on the right disks. The check now
  allows exactly that: the file is dirty and resident on the right disks, and a committed entry has named a copy of that same version.

## Runs of the fifth audit

A machine here is a virtual one with 8 cores, which the audit saturates. 54ad4ec has all fixes. None of them since 1c65932 concerns W or X, so the
clean hour on 0c378c7 does not show that those are gone. No hour ran on 54ad4ec.

| Simulator | Seeds | Failures |
| --- | --- | --- |
| fd7401b | 3,000 from 94,000,001 | 2, of a fault that was fixed meanwhile |
| 53b235f | 12,000 from 94,003,001 | 6: I (3), and the undelete model (3) |
| b0b99d5, before a rebase to 8674360 | 40,000 from 94,100,001 | 6: J (5), K |
| 1c65932 | 100,000 from 95,000,001 | 4: O, P, Q, and the check of purges |
| 2c80638 | 100,000 from 95,200,001 | 3: R, T, U |
| f8c4705 | 100,000 from 95,400,001 | 1: S |
| **54ad4ec** | **100,000 from 95,500,001**: 91 million calls, 1.4 million faults | **1: V** |

Two more batches, from 95,100,001 and 95,300,001, were stopped within 3 minutes for a newer build.

| At full size, on one machine | b0b99d5 | 1c65932 | 2c80638 | 54ad4ec |
| --- | --- | --- | --- | --- |
| F1, `test_tree_removal.py`; F2, `test_mover_faults.py` | Pass | Pass | Pass | Pass |
| F3, `test_many_clients.py` | **1 of 4 fails** | **1 of 4 fails** | | |

The lease test failed in its precondition: 93,354 and 100,862 leases were held before the unlinks, and it requires 107,002.
3,000 clients saturate 8 cores, so many counted as slow and got no leases, and in the second run leaders changed. Its limits held:
at most 112,755 leases, none left after the unlinks, and at most 4% more memory in the second round. It needs a larger machine.

The separate machines were 3 metadata, 3 data and 2 archive nodes, 2 movers and 2 clients with 4 mounts, each on a machine of its own,
with clocks assumed to agree within 50 ms. Each such run ends with the same 26 faults of machines: 7 power losses (3 of one node, one each of
all metadata and all data nodes, 2 of all machines), 13 partitions (4 one-way, 6 from some callers only) and 6 slow links or disks.
Before those come kills, pauses, slow processors, wipes and rollbacks.

| Audit | Commit | Load | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 32 cores, seed 9201 | fd7401b | 100 s | 301,311 | 18 | None |
| 32 cores, seed 9202 | fd7401b | 7 min | 983,730 | 52 | 2: the unrecorded pause |
| Seeds 9210 and 9211 | b0b99d5 | 7 min each | 1,026,960 in the second | 49 in the second | 4 and 2: L (2 calls, each counted twice), M, N |
| Machines 9 | b0b99d5 | 10 min | 2,119,936 | 27 | None |
| Machines 10 | 1c65932 | 16 min | 3,112,350 | 51 | 3 of A4; see below |
| Machines 11 | 2c80638 | 24 min | 4,975,332 | 51 | None |
| Seed 9505 | f8c4705 | 25 min | 4,307,843 | 173 | 3 of G3; see below |
| **Machines 12** | **54ad4ec** | 16 min | 3,342,419 | 36 | **None** |
| **Seed 9506** | **54ad4ec** | 23 min | 3,861,557 | 150 | **None** |
| **Seed 9501**, `purge_delay` 1 ms | 1c65932 | **60 min** | 15,446,744 | 380 | **4, all from one call: W** |
| **Seed 9502**, `purge_delay` 4 s | 1c65932 | **60 min** | 10,149,170 | 380 | **1: X** |
| **Seed 9503**, `purge_delay` 2 s | 0c378c7 | **60 min** | 11,660,228 | 381 | **None** |

In machines 10 the next fault came 6 to 22 s after the last, whether or not the repair had ended, and so `firn status` showed no
moment without one for 76 s, through six faults. Machines 11 and 12 leave 20 s, or 60 s after the loss of a data or archive disk, and keep the limit of 60 s.

With seed 9505, G3 flagged two processes that had 4 and 6 process ids in the second quarter, which is the baseline. Their medians were 278, 188,
288 and 289 descriptors and 125, 103, 125 and 140 MiB, and 83, 69, 96 and 94 descriptors. That looks like restarts and not like growth, and the
processes that were never restarted passed. The check was not changed.

In machines 11 and 12 the slowest namespace call took 11.0 and 10.1 s, and none took over 10 s outside an outage or a fault of its own mount. No restore
failed in any of these runs. The first hour had 1.06 million restores, 340 backups and 4,070 undeletes, and the second 1.08 million, 333 and 1,275.

| Medians in the quarters of 44 minutes without a restart | Memory, MiB: seed 9501 | Seed 9502 | Descriptors: seed 9501 | Disk, MiB: seed 9501 |
| --- | --- | --- | --- | --- |
| Metadata server | 165, 178, 185, 188 | 136, 166, 178, 178 | 279, 281, 280, 283 | 85, 90, 92, 93 |
| Data node | 85, 89, 94, 96 | 80, 86, 87, 89 | 144, 147, 147, 148 | 532, 541, 538, 542 |
| Archive node | 72, 76, 80, 88 | 65, 66, 72, 77 | 156, 138, 153, 149 | 815, 713, 755, 737 |
| Mover | 39, 38, 38, 39 | 37, 37, 37, 37 | 22, 22, 22, 22 | |
| Mount | 49, 59, 72, 77 | 45, 52, 58, 72 | 42, 43, 43, 42 | |

Leases were 6,763, 6,925, 7,025 and 7,042. Everything is within the limits of G3, but **the memory of the mount and of the archive node
rose in every quarter of all three hours.** With seed 9503 the mount had 49, 54, 62 and 74 MiB, and the archive node 66, 71, 77 and 82.
The mount ended 1 to 4 MiB below its limit each time. In the third audit it rose by 8 MiB; now by 25 to 28. That may be a leak.

# Checks of 0.3.0

All ran on one machine that other work kept at a load average of 60 to 480.

| Check | Commit | Size | Result |
| --- | --- | --- | --- |
| Audit, seed 3109 | 4a61dcd | 60 min, 5,134,041 calls, 345 faults | 2 violations of A3: a release gave `EAGAIN` beside a paused or cut-off metadata leader. The mount that was never restarted kept 54 to 56 MiB |
| Simulator, seeds from 7,000,000 | 4a61dcd | 20,000 seeds | 4 failed. 7006400: a late commit after an isolation of 130 ms. 7010911: `bugs/change-lowers-ctime.md`. 7013969: the checker's search did not end. 7017111: see `weakest-points.md` |
| A model's independent record of clients' calls | 4a61dcd to 68476da | 431,352 calls, 142 faults | No violation of consistency. One rename took 10.6 s across consecutive faults |
| The same, by another model | 11d5863 to ffe56c5 | 883,000 calls | No loss, stale read or exceeded bound. Four immediate `EAGAIN` on a mount that had been cut off were not analysed |
| The same | fabb571 | 102,542 calls, 28 faults | No violation |
| Simulator, seeds from 9,000,000 | fabb571 | 20,000 seeds | 5 failed; see `weakest-points.md` |
| System tests under `address,undefined` | 00da47a | Stopped after about 1,300 | Only the known leak of a detached mount's path was reported. 30 failures and errors on the busy machine were not analysed |
| Audit, seed 40417 | 3a323a2 | 60 min, 9,786,650 calls, 302 faults | 17 violations: 2 of N1, 6 of A3, 4 of H2 and 5 of G3. Those of H2 follow from one write's `ESTALE`; see `weakest-points.md` |

## A create that failed with `ENOTCONN`

The short audit at 561783a3 found an `unlink` that succeeded on a name that no successful call had created. A mount had been killed during the earlier attempt, and the checker took `ENOTCONN` as "not applied".
That is wrong for `open(O_CREAT)`: the kernel follows `CREATE` with a `GETATTR` for its permission check, and a caller that gets no CPU in between meets the aborted connection there.
The run's history was not kept, so this was tested apart, by killing a mount under 32 creating threads. On an idle machine none of 28 creates with `ENOTCONN` had left a file. With the callers starved at the kill, 28 of 160 had.
The checker now allows both outcomes for those two operations only, and only within the call.
The call must also have started before the kill: a create takes no effect if the mount had been started again, or if an earlier call of its group had already reported that mount's death.
The record has no exact time of the kill, so a create between the kill and the group's first error still has both outcomes.

## `ESTALE` from a writer whose file was deleted

Seed 50403 reported the documented error of a writer whose mount was paused for 35 s while another mount deleted its file. The checker now accepts `ESTALE` from a write, truncation or `fstat`
if a removal overlaps a pause or partition of that mount of over 30 s, and if the model of names can leave the inode without a name during the call. Planted records test both rules; that run was not repeated.

## The workloads, resource limits and faults in 0.4.0

| Workload | Calls | Checked by |
| --- | --- | --- |
| `names` | create, unlink, rename, link, stat, readdir and read on 24 names in 3 directories. The files start out released, and are being restored. | A search for a linearization; each file's content follows from its inode number |
| `tree` | mkdir, rmdir and directory moves in a small tree, also in open and working directories while they are moved | The same search; `getcwd` must give the new path within 60 s |
| `modes` | chmod, fstat, setxattr and getxattr of a directory, and lookups in it by another user | The same search |
| `data` | write, append, truncate, fsync, fstat and read on shared files, some through descriptors that stay open, half of them around the inline size, while `firn hsm` archives, releases, restores and cancels | Each byte names its write, which must be one that a local disk allows. A write counts from its return, or from its `close` if its mount is faulty or in an outage |
| `job` | The main job's mix of stat, create, rename and unlink, alternating between two mounts, in 8 directories that are archived, released and restored in a loop. Each process has its own names. | The same search, and the content of each remaining file |
| `locks` | Increments of two counters under `flock` and `fcntl` locks, for the whole run | No value is read twice, and none decreases |
| `undelete` | `firn rm -r` of half of an archived project, and `firn undelete -r` before, during or after the purge | Files come back with their content and new FIDs, and all of them within `purge_delay`. `firn path` and `firn quota report` match the tree |
| `quota` | Two files are written until a project's limit refuses them, while duplicates of their descriptors are closed | Every byte that `write` has counted is stored, or `fsync` fails. The files stay within the limit |
| `volumes`, `backups` | `firn volume repack` and `retire` of a random volume; `firn backup create` every 10 s | The commands succeed, and all other checks hold meanwhile |
| `restores` | One restore for each file, and `firn rm -r` of half of them meanwhile. Runs alone, for the first fifth, at most 90 s. | Acknowledged requests take effect, and the counters match exactly |

The races move to new directories every 5 s. After 120 s a directory is read whole and then removed, and no later listing
may show it. Those of the first 20 s and those of `restores` stay. At the end the audit runs `firn fsck --verify-content`,
reads everything that is left, removes it, and expects an empty cluster that has deleted its segments and volumes.
Then it wipes all metadata nodes, restores the last backup, deletes the files that the report lists as partly lost, and repeats the `fsck` and the removal. It does that twice, and no inode
number may be issued after both.

### Resources

A restart hides a leak. So a run of 1,290 s or more has a *steady period*, the first three quarters of the races, in which
one process of each role is paused and cut off but never killed, wiped or rolled back. All processes are sampled every 5 s.
The median of the period's last quarter may exceed that of its second quarter by this much:

| Resource | Allowed growth |
| --- | --- |
| A process's resident memory; descriptors; threads | 10%, plus 16 MiB; 16; 4 |
| A node's disk use | 20% plus 32 MiB |
| Leases; open handles; sessions | 25%, plus 200; 32; 16 |
| Files; directories | 10%, plus 200; 50 |
| Orphans, temporary files, pending purges | 25% plus 200 |

Leaders still change, which discards their state; `--only none` shows whether that grows. The audit's volumes have 16 MiB,
and it retires some, so it does not show the space that partly purged volumes keep in a busy library.

### Faults

One at a time, for 0.3 to 8 s, up to 15 s for a slow or half-connected process, or up to 35 s for a mount.
The next starts once `firn status` shows no pending repair.

| Kind | Roles |
| --- | --- |
| `kill`, `pause`, `cut_off` | All |
| `cut_outgoing`, `cut_incoming`, `cut_link` (from one other process), `roll_back` | `meta`, `data`, `archive` |
| `slow_link` (200 ms of delay, 10% loss or 10 Mbit/s), `slow_cpu` (stopped for 90% of the time) | Servers and mounts |
| `full_disk` (needs `scripts/build all`), `corrupt` (a flipped bit in a table file) | `meta`, `data` |
| `cut_clients` (only the other metadata nodes reach it) | `meta` |
| `snapshot` (a pause in which its directory is copied for a later `roll_back`) | Servers |
| `wipe` | Servers and movers |
| `pause_majority` | `meta` |
| `takeover`, which may only end a running `firn` command with status 75 | `mount` |
| `kill_all` | All processes at once, except those that the steady period keeps running |

# Checks of 0.4.0

Both ran with a `purge_delay` of 2 s, on a machine that other work kept at a load average of 100 to 890.

| Audit | Commit | Load | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| Seed 50401 | 389a1f61 | 30 min | 2,658,982 | 231 | 6; see below |
| Seed 50402, directories split at 4 names | 3f316c73 | 10 min, too short for the check of resources | 1,281,966 | 78 | None |

Neither found a loss, a stale answer or an exceeded bound, and none of 381,724 restores failed. In the first, 57 archives failed, all with `BUSY`.

| Violation | Cause |
| --- | --- |
| H7: `firn undelete` did not find a tree within `purge_delay` | A fault in the command's error when its mount has just been killed; [fixed](bugs/undelete-on-dead-mount.md) |
| The long-lived mount had two process ids | A fault of the audit, which chose that mount for a takeover. It no longer does; no run with a steady period has followed |
| G3, three times: the median of each mount's descriptors rose from about 200 to 250 | No leak. Most samples were between 120 and 360, and a mount had 364 within a minute of its start. In the second run most were the `syscall` and `stack` files that `CheckDetector` keeps for 10 s, for at most 1,024 threads. Their number follows the rate of new callers |
| G3: a metadata node's descriptors rose from 303 to 456 | It was restarted several times, and each start begins near 200. The node that kept running had 445, 447 and 467 |

The check was not changed, so it can report such descriptors again. **The memory of the metadata node that kept running rose in every quarter**: 112, 144, 156 and
174 MiB, which is just within the limit. With small caches it stays flat; see [final-runs.md](final-runs.md#the-metadata-nodes-memory-in-the-audit).
