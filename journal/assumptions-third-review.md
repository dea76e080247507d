# Third review of assumptions

2027-01-08, model-labelled, by a model that wrote none of the code under review. `assumptions.md` has the first two. The sources
opened were `fuse_do_setattr`, `fuse_sync_fs` and patches to `fuse_cache_write_iter` from several versions of Linux, and libfuse's
`fuse_lowlevel.c`. The experiments ran on Linux 7.3 only. "Not opened" marks a verdict from the code of Firn and from memory.

## Faults

Each has a test that failed before its fix.

| Assumption | How it failed | Fix |
| --- | --- | --- |
| After a file lock, no append has an earlier size as its offset | The kernel reads its size before it touches the caller's buffer, so a page fault there holds the append for any time. A hidden caller's `first\n` then replaced another mount's `second\n` without an error | The lock waits for a `ResizeCall`, whose `SETATTR` holds the inode's lock. Only that discards the earlier sizes |
| A thread that is not in `io_uring_enter`, and is no `iou-` worker, makes a plain write | io_uring issues a linked `O_DIRECT` request on the submitter's thread, within its current system call. The append replaced data without an error, with a visible caller | With `O_DIRECT`, only a write call on a descriptor of this file identifies the request |
| `syncfs` makes a backup's pages durable | `fuse_sync_fs` returns 0 unless the connection has `sync_fs`, and the result of `close` was ignored. None of 21 pages was synced before the manifest | On a FUSE file system, each page and directory is synced by itself |

The options for the first:

| Option | Outcome |
| --- | --- |
| Keep the earlier sizes across a lock | A lock holder that uses AIO would get `ESTALE` for overwriting what the lock has shown |
| Start the `ResizeCall` without waiting | The same, whenever the holder's write gets the inode's lock first |
| Wait for it, for up to 10 s (chosen) | Only if the file is open for writing here and its size has been raised since the last write |

Two mounts that take turns to lock and extend a file pay for it at every lock. The medians of 400 turns, in three alternating
runs at a load average of 110, were 3.2 to 3.5 ms before and 9.5 to 9.9 ms after for the lock, and 13.0 to 13.2 ms and 21.9 to
22.6 ms for a turn. The call starts two threads. It was not timed on an idle machine.

## What stays silent

- An unidentified append is stored in a hole, or beyond an end that another mount has lowered. It replaces no data. The same
  requests come from ranks that fill a preallocated file and from `program >log` after a rotation, so an error would break those.
- A linked `O_DIRECT` request that runs within a write call of the same thread on the same file takes that call's flags. Such a
  program mixes plain writes and appends at the end of one file, and its plain write can replace the same data. Not run.

## Read without a finding

| Subject | What it rests on |
| --- | --- |
| The mount's own `SETATTR` | `fuse_do_setattr` sets the size whatever `attr_version` is, and before it waits for pages. Without `default_permissions` it adds `ATTR_FORCE`, so the file's owner does not matter |
| A cached write beside a held page fill | A cycle: the write has the inode's lock and needs the page, whose fill needs the `ResizeCall`. Timers end it. In 8 s of stress, visible callers saw no error and waited up to 0.4 s; hidden ones got the documented `ESTALE` in 73 of 1,696 reads and waited up to 2.2 s. No zeros. The stress test now has this case |
| The lock probe | Its requests are refused before they change anything. `open_by_handle_at` was not opened |
| The recall of a sole writer | I6: the open is a suspended request with a timer. I7: the recall is a handle query, and no acknowledgement waits for it. I9: the open waits for a commit, which has no higher rank, so only the 2 s timer excludes a cycle; the shard holds nothing meanwhile. A paused or dead writer becomes a shared one, and the log refuses its late commit |
| The output thread | Jobs keep their order, and each notification and direct write drains them first. An offloaded reply always reports success to libfuse, which is wrong only once the connection has ended |
| Offloaded TLS sends | The thread gets only ciphertext and calls no OpenSSL function. Refused bytes return in order |
| The log's thread | Durability is reported after `WriteAndSync`, and a failure aborts the process |
| A node's FID above the shard's | A FID reaches a node only after its entry has committed, and the leader confirms its term before it judges a claim |
| Backup snapshots | They are RocksDB snapshots, not checkpoints, taken after the store's cache has been written back. A reused page is read and hashed first. RocksDB was not opened again |
| Repacking | The order is: sync the new volume, read it back, sync the catalog, erase. Recovery syncs a volume before it prefers a copy in it |

## Changed tests

The tests that were changed, moved or skipped with the work on appends, truncation, undelete, quotas and backup:

| Test | Verdict |
| --- | --- |
| `append_durably` in `test_append_flag.py` | **Weaker:** it accepted `ESTALE` from an identified `pwritev2`, which the old test did not. Restored |
| An overlapping flagged append against `O_APPEND`, and two combinations of open flags | **Lost** in the move. Restored |
| The other moved append tests | As strict or stricter: they fix the order and the content |
| `page_cache_test.cc` | Follows the new design, which never accepts a short fill below the kernel's size. **Lost:** a single page that was requested before a reply must not confirm it. Restored |
| The heap in `test_many_clients.py` | The same bound. With jemalloc it still measures resident memory, and a gauge of 0 fails |
| `isolation.py` | No skip was added, and two were replaced by cases with hidden callers. Each group matches a documented effect |
| `requires_visible_callers` | Two tests of truncation pass without it, so they lost it. `test_zero_copy.py` needs tracing |
| `content_change_test.cc` | Follows the replacement of a field that was never released |
| The simulator's checks | Extended. The usage model checks `QUOTA_EXCEEDED` instead of the namespace model. The latter accepts `CROSS_PROJECT` from any link |

## Changed tests, second reading

The later changes of existing tests, read by a model that made none of them:

| Test | Verdict |
| --- | --- |
| `SessionTest.MutationWhoseResponseIsLostIsAppliedOnce` | As strict. It still drops two successful responses and requires the third, now on either route |
| `leader_transfer_test.cc` | As strict. Only the id of the forwarding method changed, and the counts are the same |
| `LockBacklogTest` | **Weaker:** its age now reaches `kMaxWait`, so nothing required a short age to end sooner. A second case restores that |
| `MovedCopyTest` | As strict. The added restart resets the statistics, and the bounds are the same. `test_volumes.py` restores after a repack without a restart |
| The quota administrator closes its sessions before the wrong disks | Justified. The other clients are cut off in that phase. With its sessions open, 1 of 5,200 seeds (3320) failed for that reason: the check of read leases compared terms of two histories |
| The undelete model's key has the shard | Correct, since each shard numbers its own records. Undeleting one record twice is still a violation |
| `CROSS_PROJECT` in the simulator | **Tightened.** A refused link or rename needs two projects during the call, and a successful link a common one. A planted wrong comparison fails 3 of the first 8 seeds; without it 3,800 pass |
| The audit records its snapshot as a fault | Justified, since the process is stopped. It allows what any pause allows, including a refused release for 5 s. **Weaker** in `test_audit.py`, where a snapshot counted as one of three faults. Restored |
| The audit's `repair_end` for all earlier faults | As strict. Each injected fault is followed by its own recovery or by a failure of the run |
| The audit's undeletes, volumes and backups | The old limits and the restore batch are unchanged. With the default `--purge-delay` of 1 ms every refused undelete is allowed, and the final restore is checked by `fsck` and for leaks, but not for content |
| `TransferTest.ChunkOfABlockedReaderDoesNotWaitForABatch` | Sound: it fails if the exception for a blocked reader is removed |
| `startup_test.cc`, `plant_bugs.py`, the shared helpers, the rename to reactors | The same assertions |

`HistoryTracker` now builds its claim again for each repeated attempt, which is correct. The first attempt after an answered
poll still reuses the old claim. A node that is paused from its last poll until empty metadata nodes run can therefore fail to
halt them, and quarantines its items instead. Any other node with such an item halts them. Read, not run.

## Changed tests, third reading

The changes since cc1f5d9 and the three checks at the end of `audit.md`, read by a model that made none of them:

| Change | Verdict |
| --- | --- |
| The snapshot as a fault (884db07) | The check was wrong: a stopped archive node must refuse releases. As strict as for any pause. The longer `repair_end` affects only a wipe or rollback of an archive node |
| The undelete model's key (cdb8f75) | The check was wrong. A second use of one record is still a violation |
| A purge on old disks (ac0c7ce) | The check was wrong: in seed 95041457 shard 1 serves and replaces an outdated copy, and only shard 3 halts. **Weaker:** the exception also covered a halted shard. The purging shard must now serve. With that condition inverted the seed fails; as it is, that seed and 700 others pass |
| `AcceptedDisksFromBeforeAMoveRepeatTheMove` | **Lost:** two drained nodes replaced the case with one. Both run now |
| `TruncateFile` in `page_cache_test.cc` | As strict. The new parameter defaults to the former value |
| The other changes | They only add tests. `test_directory_follows_a_move_before_its_chdir_has_returned` repeats until one attempt succeeds, so it shows the mechanism and no bound |

## The fixes of the fifth audit

"Move no replica while a shard is halted" (0c378c7) left three faults. Each was reproduced with `HistoryTest`.

| Old metadata disks, and | Result at 4a5d287 |
| --- | --- |
| A drain of three nodes while no storage node runs | An unverified shard is not halted, so its replicas move. After the right disks have returned, 0 of 6 files are readable |
| An earlier drain and removal of one node | `accept-history` fails, since no leader is elected. By reading, `force-election` skips the groups that the removed node no longer hosts |
| An earlier move of all three replicas of a shard | The former voters delete the old replicas. `accept-history` succeeds, and reads fail with `STALE` |

The other fixes were read, not run:

| Fix | Verdict |
| --- | --- |
| The map from a metadata node (2c80638) | Correct. The chosen node can be down too, which is a second fault |
| A rename's position (9adf61b) | Correct. Both retries end under the same conditions as before |
| `EAGAIN` for a silent holder (1c65932) | Safe, since both errors refuse. A repeated request that is over 200 ms old waits less than the 500 ms of silence, and can still get `EBUSY` |
| The pin of a repeated open (7ea737e) | Correct for that call. The 500 ms now pass only between a thread's requests, so a busy thread's later calls count as retries for longer. They pin their files, and `link` or `opendir` of a removed inode gets no retry by the kernel |
| A new working directory (2495ba2) | Correct, within its stated 1 s |
| A write confirms a hidden truncation (4a5d287) | Correct: writeback does not reach `BeginWrite`, asynchronous direct I/O is off, and each later resizing reply clears the flag. A hidden `ftruncate` to 0 is not confirmed, because its reply looks like that of `O_TRUNC`. A program that then writes and maps the file may still get SIGBUS |

A shard that serves on old disks can also archive and release a file. If the right disks return and are accepted, as the runbook says,
that file's chunks are gone and its copy is in quarantine. `docs/operators/recovery.md` states the resulting `EIO`. Read, not run.

### After "Move no replica until a shard's history is confirmed" (f8c4705)

The same cases were run again, with the history tests and 600 seeds, which pass. Its changes of `history_test.cc` keep every assertion.

| Old metadata disks, and | Result |
| --- | --- |
| A drain while no storage node runs | Fixed: all 6 files are readable |
| An earlier removal of one voter | Fixed |
| An earlier removal of two voters of a group | **Open:** `accept-history` fails with `INVALID_ARGUMENT`. Its advice to start those nodes cannot be followed, since they are removed |
| An earlier move of all three replicas | **Open:** `accept-history` still succeeds with an empty shard. Only `docs/operators/recovery.md` says so; the command should refuse |
