# Where the system stands

2027-01-08. The README's known issues list each open fault that has a test. Each `bug-*.md` here has one fix. The figures in
`docs/performance.md` and `docs/scale.md` are from 0.2.0, and `audit.md` has every audit run.

## Faults without a test

All are from reading, unless the row says otherwise.

| Effect | Where |
| --- | --- |
| A change across shards can be applied after `ETIMEDOUT` and a check, if its coordinator fails before it logs the abort and a prepare arrives late | `bug-call-applied-after-timeout.md` |
| When a recall times out, the other mount's `stat` and reads miss the buffer without an error (observed). The timer fences the commit, but not the answer | `docs/mount.md`, Shared files |
| Mappings and `sendfile` can show old bytes for a moment if their own mount is slow or busy with the file. A reader that gets no CPU between taking a page and reading the size can copy padding | `page-cache.md` |
| `st_blocks` is too high while the count of one call's removed extents takes over 2 s, which needs millions of them | `docs/storage.md` |
| A restore without a backup gives a file of the root directory that 0.1.0 archived with an ACL the mask as its group bits | `docs/backup.md` |
| An undelete that no archive node has recorded is undone by a restore, with a warning. A name hint is outdated if another mount renamed the file before its first commit | `recovery-acceptance.md` |
| The policy does not count what a recovery retains, so a nearly full tier can give `ENOSPC` until `purge_delay` has passed | `docs/history.md` |
| Replicas of a shard are never compared, and its store has no scrubber. Three replicas that all lack records give no checkpoint and no backup, and no command repairs them | `key_value_store.md` |
| Postponed compactions can reach RocksDB's write stop in a long shortage of space | |
| A restore reserves only the released bytes but writes the whole range, so really full data disks can refuse it. A reader can wait two claim timeouts too long behind a bulk sweep | `hsm-scheduling.md` |
| After another mount has renamed a mount point's ancestor, the inner mount can be detached, or stay at the old name and protect nothing (observed) | `directory-nodes.md` |
| `RENAME_NOREPLACE` of a cached name can give `EEXIST` if another mount unlinks the source and creates the target | `directory-nodes.md` |
| The move of a tree of hard links out of a project lifts its limit until the review has run. A file with names in two projects gives `EXDEV` for a link in one of them (observed). fsck does not compare projects | `bug-hard-links-project-usage.md` |
| Generations of a deleted name on different shards are ordered by wall clocks | `undelete.md` |
| A killed sole writer delays each open for writing by 2 s. A directory move whose new ancestor is on a dead shard holds the move lock for 5 s in each attempt | |
| A listing took 3.0 s instead of 2 in the simulator, because a node resigned for a slow disk after that fault had ended | `audit.md`, V |
| A client machine with half of the bandwidth that it needs had failed calls (observed on 0.2.0) | `docs/scale.md` |
| `test_volumes_alone_give_back_bytes_owners_and_names_twice` has failed in two of four full runs, and is marked as expected to fail: half a second after a restore with one archive node wiped and no catalogs, the movers could not read one adopted copy, and the read gave `EIO`. No node logged damage. About 260 repetitions by itself passed, and the cause is unknown | |
| `test_reply_of_a_stalled_mount_does_not_outlive_a_later_change` failed twice at load averages above 150: a mount that stalls beyond its lease leaves a name until it has invalidated it | `kernel-caching.md` |

## The three weakest points

1. **The page cache is right only by a model of the kernel's size and pages.** Coherence across mounts added recalls, snapshots of mapped
   pages and an attribute check before reads. An independent test found 14 faults there in half an hour, half of them new. The simulator
   cannot reach this code, and it and the audit still accept what close-to-open consistency allows.
2. **The kernel now decides from its cached owner and mode.** `default_permissions` closed the holes, but `chmod` and its relatives compare
   the owner without a request, so another mount's `chown` can give a stale denial. It has not run on Linux 6.1.
3. **The 30 s bound is for one request, while the kernel holds its locks for a whole system call.** Nothing of that is fixed yet; see
   `test_kernel_lock_queues.py`.

The main job had no margin in 0.2.0 (`request-path-variants.md`), and the permission checks add requests to it. The simulator runs no
backup, fills no quota or disk under its clients, and its files are too small for the background cleanup of layouts. The archive has never
met real tape.
