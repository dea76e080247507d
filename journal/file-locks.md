# File locks

## Problem

Without lock handlers the kernel locks within one mount only. MPI-IO's data sieving reads a range, patches it and writes
it back under `F_SETLKW`, so two nodes lose each other's values and exit 0. HDF5 takes `flock` on every open. Locks must
span mounts, survive a failover, end with their holder and carry cache coherence, at no cost to the main job.

## Where the locks live

| Option | For | Against |
| --- | --- | --- |
| Soft state at the leader, reclaimed after a failover, like handles | No log entry | A new leader can grant nothing until every session has reclaimed or ended: 30 s with one dead client. A second recovery protocol. |
| Records in the shard, changed by mutations (chosen) | Exactly-once requests, failover and the end of a session come for free | A log entry for each lock and unlock |

Only the second was built. Under the lock a writer commits a log entry anyway, so soft state could save two of three.

Waiting is separate from taking: a long poll that changes nothing and can be cancelled at any time, then the mutation,
which is never abandoned. So a signal cannot leave a lock whose state is unknown; see [bugs/interrupted-lock.md](bugs/interrupted-lock.md). Waking all waiters would cost a log
entry for each of them at each release, so the leader gives one a *turn* of 100 ms. The unit test holds 100 contending
workers to five mutations each.

## What the kernel tells

- An `fcntl` lock ends at FLUSH, which names the process. The mount keeps the set of owners that may hold a lock, so the
  close of an unlocked file is a hash lookup.
- Open file description locks get no unlock at all. They end at RELEASE, through the handles that each owner used.
- Read-only opens were `noflush` at first, which saves a request on each close. Then a lock survived the close of a
  duplicate, or of another descriptor of the file (xfstests generic/478). The flag is chosen at open, before anyone
  knows whether the process will lock the file, so it had to go. The request costs no round trip to a shard.
- RELEASE is sent after `close` has returned. A job that closes an HDF5 file on one node and opens it on the next would
  find it locked. So a refusal by another mount's lock waits up to 200 ms for its release.
- `flock` conversions drop the old lock first, as Linux does. Otherwise two upgrades deadlock.

## Fencing

A mount that is paused for 30 s loses its session and its locks, but still has buffered writes, and commits were
repeated in a new session. Those would land on top of the next holder's. A commit now names the session that holds the
file's locks and is refused in any other.

## Mapped files

SQLite in WAL mode keeps its index in a shared mapping, and guards parts of one page with different byte-range locks.
Four writers on three mounts lost commits without any error: each kernel has its own copy of the page and writes back
all of it. No flush at the locks can repair that, because two mounts legitimately hold locks at the same time.

| Option | Result |
| --- | --- |
| Refuse shared writable mappings | FUSE is not asked at `mmap`, and programs on one mount need them. |
| Recognize the name `*-shm` | Leaves LMDB and every other such program. |
| Always fail a second mount's range lock | Breaks programs that lock one record at a time, which can simply wait. |
| Widen a mapping mount's range locks to the file (chosen) | Such programs take turns. SQLite holds one lock for the life of a connection, so other mounts get its own busy errors. |

How the mount learns of a mapping:

| Sign | Result |
| --- | --- |
| The file has cached pages and is open for writing | Also true after a lock has raised the size, so MPI-IO's ranks would take turns. |
| A writeback arrives | Exact but late: two mounts can dirty the page before either has written it back. |
| A page fill through an `O_RDWR` descriptor, or a writeback (chosen for direct handles) | `mmap` of a direct handle drops the pages, so the first access always fills one. `sendfile` looks the same, which costs only concurrency. On a cached handle every `read` does too. |
| `/proc/PID/maps` of the caller of `fcntl` (chosen for cached handles) | Read on a worker, and only if the file has cached pages and an `O_RDWR` descriptor. A caller that the mount cannot see, or an answer that takes over 1 s, counts as a mapping. |

Three details came from following SQLite's steps. Two mounts can both take the lifetime lock before either has mapped
the file, so the first lock *after* a mapping decides, and the loser gets `ENOLCK`: it holds a lock, and waiting could
deadlock. The last connection checkpoints at close without any lock on the index, so a refusal drops the mount's pages.
And SQLite closes the index before the log, whose writes are still buffered under `synchronous=normal`, so the last
unlock of a mapped file first committed all of the mount's writes. [Recalls have replaced that](bugs/lost-writeback-errors.md).

### A mapping made after the lock

No sign exists when a program locks first and maps afterwards. Two mounts then held locks on one page, and the second
writeback undid the first: `a0` and `0b` gave `0b`, every time. Only the last option was built.

| Option | Outcome |
| --- | --- |
| Widen the lock at the first writeback, or fail that | The other holder may have written and left already. Programs rarely see the error of a writeback. |
| Write back only the locked bytes | Loses everything under a lock that stands for other bytes, such as a mutex at offset 0. |
| Round every lock to pages | Programs that hold neighbouring records at once would deadlock, also without any mapping. |
| Keep a snapshot of each page, and write the bytes that differ (chosen) | Right for any use of the locks, and needs no inspection of the caller. |

Snapshots begin with an exclusive lock on a part of the file, or with any change that bypasses the pages.
After every 16 MiB the mount drops the kernel's pages, so that it can drop their snapshots. A snapshot must follow all that
changes a page without a fill: cached writes, holes and earlier writebacks. Otherwise a return to the old value is missed.

Each differing run is an extent, and changing every eighth byte of 40 MiB would make 5 million. So a writeback with over
64 runs takes a lock of its own, which excludes other mounts' writers as a mapping's does, merges the runs into the file's
content and writes one range. That test takes 1.9 s, against 1.3 s with whole pages (one run each, on a loaded machine). If
another mount holds an exclusive lock, the runs are written one by one. [A version check has replaced that lock](bugs/late-writebacks.md).

## Bugs that tests found

**Dropping the pages is not enough.** With the page cache invalidated at each lock, counters, SQLite and shared mappings
passed, and ROMIO still lost a block (first wrong byte at offset 80,800 of 800,000). Only ROMIO's file grows under the
lock. A cached read stops at the kernel's size; the kernel asks for a new one, but discards the reply if a write or an
invalidation came in between, and the mount's own invalidation of the last page did. ROMIO took the short read for the
end of the file and wrote the range back without the other rank's block. A test with a second writer on the reading
mount reproduced it as an empty read. No reply is certain to be accepted, but `FUSE_NOTIFY_STORE` raises the size
unconditionally, provided that it stores a byte. So a lock on a file that another mount has extended stores the true
last byte. Direct I/O would avoid all this, but is chosen at open, before the first lock.

**A reopen inherited a lost lock.** The unlock at close runs in the background, so an immediate open found the file still
fenced and its read failed. An open now waits for that unlock.
