# The speed of the main job

2027-01-07. Timings are from a 32-core AMD EPYC VM that ran nothing else, unless marked "loaded". Profiles are from a
loaded machine. The final runs are in `main-job-runs.md`.

## The roofline

Counted on a running cluster:

| Call | FUSE requests | RPCs | Syncs on the path |
| --- | --- | --- | --- |
| stat | 1 | 1, or 0 under a lease | 0 |
| create and close | 4 (2 under the directory lock) | 2 | 1 |
| rename | 3 | 3 | 1; 2 or 3 across shards before the one-round commit |
| unlink | 2 and a FORGET | 2 | 1; 2 if the inode is on another shard |

The mix averaged 1.45 lookups, 0.14 inode reads, 0.40 mutations and 0.27 polls per operation (loaded, 5,000/s).

With a FUSE request at about 0.1 ms (mostly the caller's wakeup), an RPC at 0.03 ms between polling threads, and a
commit at 0.4 to 0.5 ms (three logs share one disk), a stat needs 0.15 ms and a create holds its directory for about 0.8 ms.

The limit is not CPU or disk but two kernel locks per mount, which are held for whole calls:

- The busiest directory gets 13% of the calls, 40% of them exclusive. At 0.8 ms each, 4 mounts saturate it at
  4 / (0.13 x 0.4 x 0.8 ms) = 96,000/s, less the stats that take it shared.
- The rename lock is held by 3.5% of the calls, for two lookups, the wait for two directories and the commit. At 1.5 ms
  it saturates at 76,000/s; at 4.7 ms, at 24,000/s.

A p99 of 10 ms allows about half of saturation, so about 35,000/s is the ceiling with every step at its best. Twice
MooseFS (18,000/s on this machine, not the 12,000/s expected) is at that ceiling. Because cross-directory renames are
3.5% of the calls, the overall p99 is roughly their 70th percentile.

## What limits it: one change at a time

No restore, 10,000 files, one run each; operations per second achieved when 30,000 to 40,000 were offered.

| Variant | Saturation |
| --- | --- |
| Default (8 shards, 4 threads per server) | 21,000-23,000 |
| Data directories on tmpfs, so syncs are free | 25,000 |
| Polling for 2 ms instead of 0.2 ms | 21,000 |
| 2 threads per server / 1 thread | 20,000 / 14,000-16,000 |
| 1 shard, so no transaction at all (disk, and tmpfs) | 13,000-15,000 |

Two wrong guesses. I expected the sync to dominate; removing it gains 15%. And I expected one shard to win by avoiding
cross-shard renames, and planned a placement that keeps a project on one shard. But one leader thread needs about 70 us
per operation, so that placement would lose a third. Spreading stays, and the other placement was not built.

Under overload the median stayed near 1 ms while renames waited hundreds of milliseconds longer than other calls, which
points at the rename lock.

## Changes

6,000 files, no restore, three alternating runs, steps of 1.5 s. Each row includes the ones above it.

| Change | Achieved of 26,000/s | Achieved of 34,000/s | p99 at 20,000/s, ms | Kept |
| --- | --- | --- | --- | --- |
| Store cache (`store-cache.md`) and lease table by hash | 19.8k, 20.8k, 17.5k | 20.4k, 22.4k, 18.2k | 99, 8.4, 25 | yes |
| jemalloc | 23.5k, 18.8k, 19.6k | 22.0k, 23.5k, 20.6k | 74, 8.3, 188 | yes: about 8% at saturation |
| Revoking a file's leases while its rename or unlink replicates | 23.1k, 22.6k, 23.3k | 23.4k, 23.3k, 24.8k | 9.1, 118, 6.9 | yes |
| A second thread writes FUSE replies | 23.2k, 23.6k, 25.0k | 23.4k, 24.0k, 24.9k | 9.0, 11.4, 6.5 | no |
| Transparent huge pages for the heap | 23.0k, 22.6k, 19.4k | 23.8k, 23.6k, 24.5k | 7.7, 6.7, 7.7 | no |

- The lease table's ordered tree of names was 8% of a leader's samples, and glibc's allocator 17%. The table was not
  timed by itself.
- Polls were 65% of mutations: nearly every rename or unlink waited for a revocation after its commit.
- Writing a reply is 20% of a mount's samples, nearly all of it the wakeup of the caller. Moving it to a polling thread
  (through libfuse's custom I/O) gained 1 to 2%, inside the noise, for one more busy core per mount. It was removed.
- Huge pages were inside the noise too, and raise resident memory in steps.
- The one-round commit (`transactions.md`) came last; `main-job-runs.md` has its measurement.
- **These p99 figures did not reproduce in the final runs,** whose best at 20,000/s was 31.5 ms. The steps here are
  short and the dataset small, and locks, ACLs, tiering, metrics and several kernel-cache fixes entered the request path
  afterwards. Which of these matters was not isolated.

## Considered and not built

- **A tiny attribute timeout without a lease**, which would make first-time stats lease-free. Two lookups that overlap a
  remote change can make the kernel keep the older reply, so it is not coherent.
- **Brief first leases.** A lease cannot be shorter than the 100 ms that the kernel is given to process a reply, and in
  the busy directory a file lives about that long.
- **Not touching the ctime of a renamed file on another shard.** It would save an intent for about a quarter of renames,
  but programs and fsck rely on that ctime.
- **Skipping the lookup before a create.** FUSE does not say what a lookup is for.

## The one-round commit by itself

The comparison in `main-job-runs.md` found no gain, but always ran this variant right after a large cleanup. So the commit
was also timed against its parent (f8bcfc8 and b371697), alternating, with 6,000 files, no restore and steps of 2 s.

| | Before | After |
| --- | --- | --- |
| p99 at 14,000/s, ms | 5.6, 5.3, 20.3 | 5.1, 6.2, 3.9 |
| p99 at 18,000/s, ms | 12.9, 7.0, 7.8 | 5.7, 5.2, 8.0 |
| p99 at 22,000/s, ms | 18.7, 26.4, 32.8 | 12.9, 14.4, 15.9 |
| Achieved of 30,000/s | 22.3k, 22.8k, 23.7k | 23.9k, 25.2k, 24.3k |

It gains about 6% at saturation, where I had predicted up to 50%, and does not raise the highest held step. So the rounds
of the commit are a small part of the rename lock's hold time, which was inferred and never measured directly. Measure it
before trying anything else. A gain this small may not pay for a second commit protocol.

## Where a call spends its time

A temporary build summed the time of each step. Means in microseconds over 2 s of one run each, on the idle machine, with
8,000 files and no restore.

| Step | 14,000/s | 20,000/s | 14,000/s on tmpfs |
| --- | --- | --- | --- |
| Lookup RPC, as the mount sees it / in the shard | 209 / 12 | 273 / 10 | 187 / 11 |
| From a lookup's reply to the thread's next request | 82 | 95 | 74 |
| `fdatasync` of the log / one cycle of its writer | 295 / 393 | 304 / 406 | 4 / 70 |
| From proposal to application | 884 | 924 | 362 |
| CREATE request | 1,108 | 1,211 | 542 |
| RENAME between directories | 1,503 | 1,587 | 890 |

So a create holds its directory for about 1.7 ms, twice the roofline above, and a rename holds the rename lock for 2.3 ms
plus its waits for two directories. Three things explain the gap, and none is in the shard's own work.

- **The disk serves about 8,000 syncs a second in all.** Three logs write without pause, so a commit waits for half a
  cycle and then a whole one: 600 us of the 900. Three machines would each have their own disk, but a network too.
- **A loopback `send` costs 16 to 25 us of CPU time here,** and an operation causes six. The 200 us of a lookup are two
  sends and the queues of two threads that are about 70% busy.
- **The mount's thread saturates at about 7,000 operations a second,** which is 28,000 for four. That is why tmpfs gains
  so little: each limit hides the other. Its profile is flat: 45% kernel, and no function of ours above 1.3%.

With those hold times the busiest directory and the rename lock are 75% busy at 26,000/s, which is what saturates.

## Second series of changes

The host's noise was larger than most effects: one binary saturated between 20,000 and 27,000/s. Counts are reliable,
and single timings are not. Steps of 2 to 3 s.

| Change | Measured by itself | Kept |
| --- | --- | --- |
| 2 or 4 threads per local server instead of 8 | With the restore, 2 threads (and polling for 1 ms) against 8, one run: p99 8.4 against 27.9 ms at 16,000/s, 11.9 against 114 ms at 20,000/s. Without, 2 and 4 are equal in two runs, and 1 saturates at 17,000/s | 4 |
| A renamed file is leased again at once, and a local change carries its requester's revocations in the reply | At 22,000/s, two runs: GETATTR requests 3,500 to 250 a second, inode reads 6,200 to 1,650, polls 11,200 to 9,350. The first two counts belong to the first change. p99 47 and 19 against 11 and 14 ms | yes |
| Large writes reach the disk in slices of 256 KiB | With the restore at 16,000/s, one run: commits over 3 ms 3.4% to 1.2%, p99 14.9 to 7.1 ms. Slices of 64 KiB gave the same and tripled a chunk's write time, where these double it | yes |
| The I/O thread starts the log's next write by itself | Commit 1,125, 1,112, 1,065 us against 1,142, 1,124, 1,257. The syncs got slower instead, since the disk was the limit. No better p99 | built, then removed |
| A second mount thread for FUSE replies, or for replies and sends, or one for each | Saturation 24,000 to 27,000 against 20,000 to 24,000/s, but no better p99 at 16,000 to 22,000/s with the restore, in three runs. It costs a polling core, and a queued reply would break `ReplyMonitor`'s reasoning | no |
| Polling for 3 ms | Saturation 21,000 against 23,000/s: more spinning threads slow the working ones | no |
| `pause` instead of `sched_yield` while polling | 27,000 against 28,000/s, one run each | no |
| ThinLTO | Applying an entry 31 against 33 us; nothing else moved | no |
| Huge pages for the heap, again | Applying an entry 21 and 24 against 20 and 23 us | no |

Wrong guess: the restore's harm came from its log entries. It came from 4 MiB chunks on three replicas at once, which
held the disk's one queue for several milliseconds.

## What could reach twice MooseFS, and why it is not built

That needs a hold time near 0.85 ms, so the sync or the lookups must leave the kernel's lock.

- **Reply first, and block the caller after the lock.** Only an open has a later request. After `unlink` and `rename`
  the kernel asks nothing. Failing them with `ESTALE` and waiting in the repeated path walk would report an error for an
  applied change if that walk fails, and doubles the mount's requests.
- **Answer the lookup before a create or a rename's target without asking.** `/proc/PID/syscall` shows the call, but not
  whether the name is its last component: a symbolic link can bring the same name into the middle of the path.
- **Push each new name to all mounts that use the directory.** Three revocations for each create replace one lookup, on
  threads that are already the second limit. It is built only for the case without other mounts: `own-directories.md`.
- **Sync only two of the three logs promptly.** It would help only where all three share one disk.
