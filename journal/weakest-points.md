# Where the system stands

2027-01-09. The README's known issues list each open fault that has a test. Each `bug-*.md` here has one fix. The figures in
`docs/performance.md` and `docs/scale.md` are from 0.2.0, and `audit.md` has every audit run.

## Faults without a test

All are from reading, unless the row says otherwise.

| Effect | Where |
| --- | --- |
| Observed, with a script that is too slow or too rarely fails for a test: a `rename` across directories took up to 43 s during repeated outages of 8 s (3 of 9 runs); `firn fsck` failed for a minute after the removal of a node whose imported volume had been retired (once) | |
| In an hour's audit of 4a61dcd, two releases gave `EAGAIN` around a change of leader. A release now waits longer for silent holders, and the audit has not been repeated | `audit.md` |
| Seed 7017111 of 4a61dcd: a writer's clock is over 1 s ahead, and its mount is paused before it learns of its commit. `stat` then shows the buffer's time instead of the stored one. Seeds 300947 and 106763 failed on earlier commits, were not analysed, and pass now | `ApplyBufferReport` |
| A split write can mix with another if eight further changes merge the overlapping one in the history | `bug-mixed-writes.md` |
| A hidden caller's `RWF_APPEND` is missed if a `stat` corrects the kernel's size just after the write has begun | |
| Observed: hidden callers' concurrent `echo >file` gives `ESTALE` in 4% of the calls. The first write to a shared file after both an expiry and a failover gives `ETIMEDOUT`. `RENAME_NOREPLACE` of `k` onto `k/j` gave `EINVAL` instead of `EEXIST` (2 of 7,732). An `O_DIRECT` read into a mapping gave `EFAULT` beside loops of appends and truncations | |
| Observed: deleting files on nearly full metadata disks left two of them with 0 bytes free. The cause is unconfirmed: only the leader's disk decides whether removals wait | |
| Observed: if a file is written first and later renamed over a name, and the two are on different shards, a restore gives the name to the replaced file and puts the other in `lost+found` | `docs/backup.md` |
| Observed: at a delay of 1 s, a write of 1 MiB of untouched memory to a shared file did not end in 230 s, perhaps because each page is a request and a commit | |
| Tests that failed on an overloaded machine, without a known cause: `test_close_succeeds_on_a_saturated_link`, `test_restore_ends_behind_a_narrow_link_from_the_archive_nodes`, `test_calls_on_names_end_behind_each_holder_in_an_outage` and `test_writes_that_let_a_waiter_pass_are_stored_once`, in which queued appends got `ETIMEDOUT` | |
| Two tests were changed for races that are inferred from reading, and have had no second reader. In `test_stored_cluster_is_intact_and_usable` a listed volume was gone before its retirement; that did not recur in 37 runs, so the new branch has never run. `test_slow_mount_is_named_and_gets_no_leases_until_it_recovers` timed out once | |
| A shard accepts the id of a removed chunk; only the client prevents such a commit. A file that is relinked constantly may never finish its project review | |
| Calls behind a kernel lock can exceed 30 s if its holders are often paused for over 1 s. The `open` after a create can still fail for a squashed root. A cross-shard `unlink` returns before its quota is freed | |
| Cached names after a suspension, `munmap` before Linux 6.16, and one fault near saturation could not be tested | `unsettled-reports.md` |
| A wiped metadata node took 67 to 204 s to catch up beside bulk work (observed at a load average of 200) | |
| A restore of a 0.2.0 backup deletes again what 0.2.0 undeleted after it. A restore adds a missing location without regard to failure domains, and nothing separates two copies that are in one. A drain onto too small nodes may wait without a message. An interrupted import may leave a private directory at 0755 | `bug-archive-copies-in-one-domain.md` |
| In an outage, a truncation can exceed 30 s if its dirty pages exceed the write buffer. A hidden holder of a file lease can get `SIGIO` from it | `bug-kernel-drops-dirty-pages.md` |
| A checkpoint repeats if its shard logs over 32 times `raft_retained_bytes` meanwhile. A storage node does not start if it cannot list a directory | `recorded-waits.md` |
| Beside an unreplayed segment, a reader with an outdated layout may time out. A crash while spare log segments are cleared may bring back a deleted replica | |
| A detached or covered mount leaks its path at exit, which LeakSanitizer may report | |
| The test of caller inspection skips itself if calls are slow. The test of a killed mount also passes without the process that aborts its connection | `bug-killed-mount-never-exits.md` |
| A running restore's chunks are not repaired. A stub's new copy gets no name if the search of its directory takes over 2 s | |
| Mappings and `sendfile` can show old bytes for a moment if their own mount is slow or busy with the file. A reader that gets no CPU between taking a page and reading the size can copy padding | `page-cache.md` |
| `st_blocks` is too high while the count of one call's removed extents takes over 2 s, which needs millions of them | `docs/storage.md` |
| An undelete that no archive node has recorded is undone by a restore, with a warning. A name hint is outdated if another mount renamed an open empty or released file in a directory on another shard | `recovery-acceptance.md` |
| Replicas of a shard are never compared, and its store has no scrubber. Three replicas that all lack records give no checkpoint and no backup, and no command repairs them | `key_value_store.md` |
| A restore reserves only the released bytes but stores each chunk that has one, so really full data disks can refuse it. A reader can wait two claim timeouts too long behind a bulk sweep | `hsm-scheduling.md` |
| A file that an earlier version stored with over 32 names can leave its project until the review has run. fsck does not compare projects | `bug-hard-links-project-usage.md` |
| A killed sole writer delays each open for writing by 2 s | |
| A client machine with half of the bandwidth that it needs had failed calls (observed on 0.2.0) | `docs/scale.md` |

## The three weakest points

1. **The page cache is right only by a model of the kernel's size and pages.** Coherence across mounts added recalls, snapshots of mapped
   pages and an attribute check before reads. An independent test found 14 faults there in half an hour, half of them new. The simulator
   checks the recalls, but cannot reach the kernel's part.
2. **The kernel decides from its cached owner and mode.** The mount refreshes them after another mount's change. That has not run on Linux 6.1.
3. **The 30 s bound behind the kernel's locks rests on `/proc`.** The mount infers which threads wait, and independent tests have found several
   wrong inferences; see `bug-calls-behind-file-locks.md`.

The main job had no margin in 0.2.0 (`request-path-variants.md`), and the permission checks add requests to it. Its p99 at 8,000/s was 6 to 10 ms on
0b18747 and 20 to 173 ms on ca26b5e, where 0.2.0 had 2.4 ms and 2.7 to 3.6 ms; no single fix has been measured. The simulator runs no
backup, fills no quota or disk under its clients, and its files are too small for the background cleanup of layouts. The archive has never
met real tape.
