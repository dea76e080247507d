# Leases where names keep changing

An operation of the main job sent 4.7 RPCs, against a floor of 1. Polls, which deliver revocations and announcements, were the part that grew with the
rate and with the number of mounts. Each also woke another mount, and a change waited for it with the kernel's directory lock held.

The figures are counts from `campaign --no-restore --directories 50 --files 1000 --rate 2000` with 4 mounts. With so few directories, all are
contended at that rate, as the standard 1,000 are from about 30,000 operations a second. The machine's load average was about 300, so no time was measured. One run each.

| For each operation | Lookup | Poll | ReportPosition | Mutate |
| --- | --- | --- | --- | --- |
| Subscriptions with pushed entries, leases of 3 s | 0.55 | 0.99 | 0.02 | 0.40 |
| Brief leases, no subscription, sole mode at a create | 1.17 | 0.10 | 0 | 0.39 |

The subscriptions bought 0.6 lookups with 0.9 polls. A lookup costs the same with any number of mounts, and an announcement goes to each subscriber, up to 8.

## What each change gains

| Change | By itself |
| --- | --- |
| A file in a contended directory gets only a lease of 20 ms on its inode, and nobody can subscribe | Most of the polls above. The pushed entries and their option are deleted |
| A client drops that lease before its own removal or rename, and the shard does not revoke it | The kernel looks up each file just before it removes it, so every such call had revoked a lease. Across shards that took a poll, and until the acknowledgement other mounts' lookups waited. `CallsRevokeAndRecallNothing` now counts 0 revocations |
| A create there gets `WRITE_SOLE` | The close travels with the next poll, so another mount's `stat` recalled a closed file. With 3,000 library clients a prototype went from 1.62 to 1.44 request segments. The first write now waits for one read, where the prototype committed it at once |
| That create does not restart the session's poll | With over 250 sessions a writable file shortened the poll, at up to one more poll a second for each session. Not measured |
| The position is reported only after a failed poll, an attach or a close | One request a second for each session that changes anything: 0.02 above, and 0.4 for each operation of 3,000 mounts. The price: a restart that leaves the connection silent is reported after up to 6 s instead of 2 s, on a shard with over 1,000 clients |
| A directory's times are revoked while the change of a file replicates | Path walks lease them. With 32 mounts a mutation had 0.65 polls, which had followed its commit. Revoking `LIST` with them marked the directory as contended, and the kernel could then not keep its permissions |
| A client's own `chmod` does not count as contention | `chmod -R` changes a directory before its files, and the shard then refused the directory's attributes for 1 s. 300 files cost 190 `GetInode` and 605 inspected checks, and now 2 and 1 |
| A listed page is fetched also if only the names are leased | `rm -rf` within a lease of a `chmod -R` sent one `GetInode` for each file |
| The permission check after `CREATE` is answered from the reply | One `GetInode` for each create: 0.14 |

## Options

| Option | Verdict |
| --- | --- |
| No lease at all | The kernel follows the lookup of a `stat` with a `GETATTR`, which would be a second RPC. Answering it from the thread's last lookup is wrong after `open(O_PATH)`, which sends nothing more: a later `fstat` looks the same |
| A lease that is never revoked, and that a change waits out | It must outlast a round trip under load, so several ms. That wait is under the lock of the busiest directory, while a revocation overlaps the commit |
| A lease of 125 ms, which the kernel can use, so that no `GETATTR` follows | It saves 0.54 FUSE requests. A prototype had 0.26 revocations for each operation, each dearer than that request |
| The shard forgets a lease that its holder has dropped | A late duplicate of the request would remove a newer lease. So it keeps the lease, and only skips that one revocation |
| Delete subscriptions | No: where one mount writes, they halve the RPCs of `tar x` |
| A full lease at the second lookup of a name | By estimate a third of the main job's lookups with 4 mounts, and mostly revoked unused. At the fourth it is 4% |

## The lookups before a mutation stay

The kernel looks up 0.54 names for each operation before it creates, renames or removes them, and FUSE does not say what a lookup is for. So the mount sends
at least 1.54 RPCs, plus one for each file whose inode a rename has left on another shard. **The budget of 1.4 is missed by these.**

| Way around | Why not |
| --- | --- |
| Read the caller's system call and path, answer locally, and let the leader resolve the names | A prototype saved 0.7 RPCs, and the held rate did not reach that of the version before the fixes. Each of the 1.15 lookups pays 9 us for `/proc`, those of `stat` too. The path must be read on a worker, because a page fault can hold the address space. And it is a guess: the last component's name can also occur in a symbolic link on the way, and the caller can overwrite its buffer. A wrong "absent" cannot be taken back |
| Read the caller's kernel stack, which is exact | 21 to 46 us on the mount's loop, more than sending a lookup, and only as root |
| Send the directory's name hashes with the lookup of a rename's source | A scan of the directory for each lookup, since the source's looks like any other |
| Reply to `CREATE` before its commit, and wait in the permission check that follows | The reply needs the FID, so sessions would need ranges of FIDs in the log. A failed create would still raise an inotify event. It frees the lock for 35% of the mutations, and a prototype gained nothing while CPU time was the limit |

A lookup took about 100 us on an idle machine without polling, and a commit 700 to 1,200 us. So these lookups are a tenth to a fifth of the time under the locks.

## Bugs that this exposed

Without a lease every `stat` has a `GETATTR`, and no rename knows that its source is current. The mount's simulator then failed 2 of 200 seeds with `ESTALE`.

- The retry of a `stat` stopped pinning after 0.5 s, although it waited longer for the directory's lock. It now lasts until its `GETATTR`.
- The retry of a rename with equal names was forgotten when a revalidation found the source absent, but the kernel then looks it up again.

## A name that thousands replace

3,000 mounts imported one uncompiled Python package, and 414 failed. Each writes the same cache file and renames it to one name.

| Cause | Fix |
| --- | --- |
| Concurrent renames all expected the same target, so one in each batch succeeded | After a first failure the leader chooses the target, and expects the source of the previous such rename in the log. 100 concurrent renames take at most 3 attempts each on average |
| The retry of an `open` looked the name up and then pinned that inode, which was gone by then | A pin may open an orphan, and while pins arrive the shard collects orphans every 2 s instead of every 0.1 s |

Both were tested in the simulator. The run with 3,000 mounts was not repeated.

## Scans of `/proc` in step

With 32 mounts on one host, a fifth of their CPU time went to the search for working directories: about 17 ms in each mount, once a second. All mounts began that
second with the load, so they scanned at the same time. The interval is now random. Its effect was not measured by itself.

**Wrong guesses.** These scans and the late revocations were suspected of a p99 of 20 to 40 ms on an idle machine. A log of all waits over 3 ms showed no slow
revocation. It showed a `GETATTR` that blocked the mount's loop for 30 to 45 ms, and the changes that waited for that mount's acknowledgement.
