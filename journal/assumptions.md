# What the code assumes of its dependencies

2027-01-07. An independent review, by a model that wrote none of this code. Kernel files are from `fs/fuse` of several
versions of Linux, not the one that the tests run on. "Not opened" marks a verdict from the code of Firn alone.

## FUSE and libfuse

| Assumption | Source | Verdict |
| --- | --- | --- |
| A reply is processed within 100 ms | `dir.c`: `fuse_dentry_revalidate`, `fuse_time_to_jiffies` | **False.** The caller's thread starts the timeout whenever it runs. A stall of the mount is accounted for, one of the caller only for attributes; see `kernel-caching.md`. |
| `inval_inode` defeats a reply in flight | `inode.c`: `fuse_reverse_inval_inode`, `fuse_change_attributes` | True if the inode exists, by `attr_version`. If it is evicted meanwhile, only with the patch "fuse: check attributes staleness on fuse_iget()" of November 2024. |
| `inval_inode` with offset -1 never blocks | The same; `fuse_lowlevel.h` 3.18 | True: it takes no page lock and no inode lock. |
| `inval_entry` and `expire_entry` need the parent's lock | `dir.c`: `fuse_reverse_inval_entry` | True. So a mount acknowledges the revocations of its own call with the dentry still cached. If the call fails and another mount then changes that name, other threads see it for up to 1 s. **Open**, and in the manual. |
| Kernel timeouts and leases use one clock | `dir.c`: `fuse_time_to_jiffies` | **False** across a suspension, which jiffies do not count. Up to 1 s; in the manual. |
| An error reply makes the `read` fail | `file.c`: `fuse_direct_io` | **False** after the first request: it returns the count so far. No reply can prevent that. In the manual, with a test that the next read reports the error. |
| A flush means that no `write` is in progress | `file.c`: `fuse_direct_io`; a test | **False** for another thread's `close`. Fixed. |
| An append carries `O_APPEND` | `file.c`: `fuse_write_flags` | True for the file's flags, **false** for `RWF_APPEND`, which no request shows. In the manual. |
| A failed revalidation fails the call | `dir.c`: `fuse_dentry_revalidate` | Not quite: the kernel drops the dentry and looks it up again, so one component can cost two requests. The fail-fast window ends the second. |
| Without `default_permissions` the mount checks everything | `dir.c`: `fuse_permission`; `inode.c` | True: the kernel even clears the sticky bit, and checks only that some execute bit is set. |
| A missing `fsyncdir` succeeds | `dir.c`: `fuse_dir_fsync` | True, and right: names are durable when acknowledged. |
| Killing the mount aborts the connection | `dev.c`: `fuse_dev_release`; `inode.c`: `fuse_umount_begin` | Only once its last thread has exited, and one in `inval_entry` may be waiting for a caller. `MNT_FORCE` aborts. A cloned descriptor for that thread would not help: it keeps the connection, and so unread requests, alive. Not closed; no wrong answer results. |

## RocksDB 7.8

| Assumption | Source | Verdict |
| --- | --- | --- |
| `SyncWAL` covers all earlier writes, beside concurrent ones | `db.h`; `DBImpl::SyncWAL`; `HISTORY.md` | True from 7.7.0, which fixed a log tail that was never synced. `LogFile` holds that tail in memory, so **an older library would lose data**. The build now refuses one. |
| `PositionedAppend` works without direct I/O | `io_posix.cc` | True: alignment is asserted only for direct I/O. |
| Recovery yields a prefix of the batches | `options.h`: `kPointInTimeRecovery` | True. Damage in the middle of the log silently drops synced batches, which Firn treats as an old disk. |
| Without a log, `Flush` makes all writes durable | `db.h` | True with one column family. |
| Checkpoints are consistent | Not opened | They use a snapshot and an iterator, not RocksDB's checkpoint utility. |

`CachingStore` keeps the store's contract. One write-back runs at a time and is one batch, so a crash leaves a prefix.
`Sync` waits for one that began after the call. A scan during a write-back reads its keys from the overlay, and an update
removes the key from the older generation. No fault found.

## fsync

| Assumption | Source | Verdict |
| --- | --- | --- |
| A new name needs a sync of its directory | `fsync(2)` | Done for log segments, chunk segments, volumes, stores, the map and the stamp. **Missing** for a data directory that already existed; fixed, without a test. |
| A failed sync cannot be retried | Not opened | The log aborts and rewrites its last segment at the next start; a chunk segment is abandoned; a store's failure is permanent. |

## OpenSSL 3.0

| Assumption | Source | Verdict |
| --- | --- | --- |
| `SSL_write` takes the whole buffer | `SSL_write(3)`, older versions | True: the BIO never refuses, and nothing is encrypted before the handshake has ended. |
| Both peers are verified | Not opened | Both sides require a certificate of the cluster's authority, the connecting side compares the node, and sessions are not resumed. |

## Leases and transactions

Read against the invariants: `lease/`, `txn/`, and the leader core, mutation, read and transaction services of `server/`.
No fault found on the server. What correctness rests on, and a change could break:

- `Resolve` reports an abort for a transaction that is neither running nor recorded. That is safe only because `Propose`
  has no deadline between proposing and applying, and handlers are cancelled only with their server.
- `Revoke` skips an expired session. Both session timeouts must exceed the lease, and each grant must follow a `Touch`.
- `RevokeEarly` drops the holders from the table before the entry applies. The entry still waits for them, because it
  changes the same keys of the barrier. A lease that is granted in between is revoked when the entry applies.
- The one-round commit may acknowledge before its decision is logged only because it confirms its leadership after the
  last vote, a retry meets the staged intent or the stored reply, and no intent is aborted while the staged one exists.
  The simulator's order check rightly skips its prepares, which wait for no intent. This was read, not run.

On the client, repeating a commit after its session had expired was a fault; see `client-file-io.md`.

## Second review

2027-01-08, by another model that wrote none of the code. It covered what was added since: direct I/O for writers, the
removal handlers, the reads of `/proc`, inline extents, sliced writes, admission control and the store's options. The
kernel source was `fs/fuse/file.c`, `fs/exec.c` and `lock_trace` from Linux 6; the experiments ran on Linux 7.3.

### Direct I/O for writers

Giving writers direct handles fixed one wrong answer, and moved them to a path of the kernel that does less.

| Assumption | Source | Verdict |
| --- | --- | --- |
| The kernel follows a write under `O_SYNC` with an fsync request | `fuse_cache_write_iter`, `fuse_direct_write_iter` | **False** for a direct handle. The write returned with its data in the mount's buffer, for 2 s. Fixed: the mount commits if the request has `O_DSYNC`. All eight new test cases failed before. |
| Only an application truncates | An experiment | **False.** After a failed AIO or io_uring write the kernel truncates to its cached size. That removed 8 bytes that another mount had committed. Fixed, with a test, unless the mount cannot see the thread in `/proc`. |
| The kernel advances the file position | An experiment | **False** for io_uring at offset -1: two writes of 4 bytes left a file of 4. No reply can change that; see `io-uring.md`. |
| A direct read ignores the kernel's size | An experiment | True for `read`, **false** for io_uring, which saw none of another mount's append. Close-to-open allows it. |
| The kernel writes dirty mapped pages before a direct write | `fuse_direct_io` | True in the source read. A kernel without that step could overwrite the write with an older page. It would need `--allow-shared-mmap`; not run. |

### Can an acknowledgement block?

It waits for `ReplyMonitor`, which reads `/proc`. `syscall` takes `exec_update_lock`, as does `stat` on some kernels, and
`execve` holds that lock while it closes files, which waits for the mount.

| Read | Verdict |
| --- | --- |
| The monitor's, on a worker | It cannot stop the event loop. But a cycle was possible: the flush of an `execve` waits for its commit, that for the revocation, that for the probe, and that for the `execve`. The 3 s timer would end it. The probe now reads `status` first, which takes no such lock; only a thread that is runnable at that moment can still cause the delay. |
| On the loop, of a thread that waits for its reply | Safe. `execve` takes the lock only after all other threads have exited, which this one cannot. |
| On the loop, after a page-fill read of released data | **A deadlock of the whole mount on Linux 6.** Read-ahead does not block its thread, which the mount polled for 1 s, and which may call `execve`. Now on a worker. |

So an acknowledgement depends on the kernel, but never beyond a timer on the loop. I expected the test of the deadlock to
fail, and it passed: the stack of the process showed that Linux 7.3 flushes before it takes the lock. Both findings
therefore rest on the source alone.

### libfuse 3.14

Built without conda, on Linux 7.3; no kernel older than 6.6 was available. Of 295 system tests, 283 passed, and 12 failed
with the documented `ENODEV` of `MAP_SHARED`. These now skip there. From a shell, git, lld, executables, private mappings and
SQLite with a rollback journal work. SQLite in WAL mode fails with "disk I/O error". With `--allow-shared-mmap` it works,
as do all shared mappings of resident files. The build's message named only released files, and was corrected.

### Read without a finding

| Subject | What it rests on |
| --- | --- |
| Sliced writes | `sync_file_range` consumes a writeback error, which the code reports. A file has one `WriteAndSync` at a time, so no other sync can miss it. |
| Inline extents | The largest response, 256 archive claims of 64 KiB, is half the message limit. A client caches 2,048 layouts for each shard. |
| A `Flush` for a sync, beside one that does not wait | `FlushMemTable`, of a later RocksDB than 7.8, waits for all immutable memory tables, also if the active one is empty. |
| The listener that sizes the block cache | `listener.h` of 7.8: callbacks hold no lock of the database, so they may read a property. |
| Admission control, the TLS stream, the removal handlers | The code of Firn alone; the libraries' sources were not opened again. |
| The session lease | Each use of a client's cache, and each timeout for the kernel, passes through a function that checks it. Own directories rely on the check of the parent's permissions. |
| The guards for moved directories, rename loops and the file position | Every read of a caller's memory is on a worker and has a timeout. The position guard misses repeats for 1 s after a negative check, and a stale entry for a registered file can make it refuse a valid write. |
