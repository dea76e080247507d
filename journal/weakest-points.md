# Where the system stands

2027-01-10. The README's known issues list each open fault that has a test. Each `bugs/*.md` here has one fix. `docs/performance.md`
and `docs/scale.md` say which of their figures are from earlier versions. [audit.md](audit.md) has every audit run, and
[final-runs.md](final-runs.md) and [final-check.md](final-check.md) the other last runs of 0.4.0.

## Faults without a test

All are from reading, unless the row says otherwise.

| Effect | Where |
| --- | --- |
| Expiry can delete a file that is renamed, or whose directory is, in the milliseconds before its log entry. It finds a bind mount inside Firn only by its path, which another host's rename can outdate | `expiry-evidence.md` |
| Observed in seed 8008832 of `firn_mount_sim --takeovers` at ef1fbf86, and not analysed: a `RENAME_NOREPLACE` gave `ESTALE` without a fault | |
| Observed in 10 of 500 seeds of `firn_sim --contended` from 8004500 at ef1fbf86, and in 3 at 0564b1c: a call without a fault takes over the check's 2 s | `outcome-comparison.md` |
| Observed in rolling upgrades: three writes gave `ETIMEDOUT` while a sole data node was restarted, and one call took 10.8 s after a kill | |
| For about 30 s after a cold start beside dead mounts nothing is released, so writers can get `ENOSPC` | |
| Observed with [3,000 mounts](main-job-3000-mounts.md): on client hosts with 50 to 62% steal time, calls took up to 30 s and gave `EAGAIN`. One read gave `ETIMEDOUT` after a burst of writes. Appends to one file timed out in two earlier runs, but not in eight later ones. | `session.cc`, `reply_preparer.cc` |
| **The check is wrong** in seed 5005062 of `firn_sim` at 0564b1c. An archive request for an archived file waits up to 900 ms for an archive node to confirm a copy, and all were paused. Three leader transfers (at 3.20, 3.52 and 3.88 s) each restarted that wait, so request 46 gave `UNAVAILABLE` after 2.14 s; request 36, without a transfer, took 0.90 s. No promise bounds it at 2 s. `IsErrorAllowed` knows that the request needs the archive, but `GetEffectiveProfile` does not. Not yet corrected | `promises.cc` |
| **The check is wrong** in seed 6041888 of `firn_sim --disks` at 0564b1c. Node 5 replaced node 2 in shard 1, and node 2 deleted its replica at 1.76 s. Node 1 got the stray record at 12.32 s, was found to differ at 14.37 s, and installed the new leader's checkpoint at 15.21 s; no difference followed in 57 s. `DivergeReplica` compares the hosts of the initial map, so node 2's absent store differs for ever. It should compare the current voters. Not yet corrected | `fault_injector.cc` |
| `firn find --unused-for` follows the atime and the mtime, so it lists a file that was only read through a mapping for the whole period, and a fresh copy by `cp -p` | `docs/users/using-firn.md` |
| The change log orders two shards' records by their clocks, and has no record of a cross-shard change that was planned before `register` enabled it. It has not run on a full metadata disk | `change-log.md` |
| A takeover restarts a waiting read's `restore_timeout`, and an `hsm cancel` during the pause can miss that read. Observed: a pause of 2.1 s with a million directories, on a loaded machine | `takeover.md` |
| `chmod` of one split directory to 160 different modes at once queues for up to 6.6 s (observed). Nothing checks the hashes of the archive digests against the records | `inventories.md` |
| Removing millions of empty directories can fill the metadata disks' reserve | |
| `firn upgrade finalize` does not see a mount that is cut off until its sessions expire. Open files count toward no pin limit. A metadata outage of over 10 s restarts running transfers | |
| `RENAME_NOREPLACE` can give `EEXIST` for a target that another mount created after it had removed the source, if the caller gets no CPU for over 1 s between its two lookups | `lookup_guard.cc` |
| Observed: `firn fsck` failed for a minute after the removal of a node whose imported volume had been retired (once; four later attempts did not reproduce it) | |
| Observed: beside idle drives, a reader waited 14 s behind a large rebuild. One reader can preempt an archive until it gives way to nobody. Restarting all servers after a power cut took up to 62 s at a load average of 100 | |
| A `stat` is outdated if it and another mount's change both fit between the permission check of a `truncate` and its request, and no truncation has preceded that one | `bugs/stat-beside-truncation.md` |
| In a cold start beside a dead mount, a change that was in flight still gives `ETIMEDOUT` after 10 s | `bugs/cold-start-fails-waiting-calls.md` |
| A restore's report cannot name files that were created after the backup and never archived | `bugs/adopted-name-conflicts.md` |
| Observed twice in about 35 runs on an overloaded machine, before the drain had a bound: another process's `link` behind 150 synchronous writers took over 30 s. Not reproduced since. A waiter that is runnable without a CPU for 0.5 s loses its age | `lock-queues.md` |
| A detached or covered mount gives `EIO` for a shortened file if it is read-only or the caller is untraceable | `docs/users/errors.md` |
| Of a 32-bit program's calls the mount recognizes only `lseek` and `ftruncate`, and only on x86 | |
| A queued restore ignores a rejected copy whose node returns on its right disk. An archive node that cannot sync its catalog blocks all purges | |
| Observed in an hour's audit of 3a323a2, and not analysed: `fstat` of a directory showed its own mount's `chmod` instead of another mount's concurrent one. A write to a file that still had its name gave `ESTALE`. So did an `open` of a name that was being replaced; `bugs/retry-not-recognized.md` has two probable causes, both fixed. Five releases gave `EAGAIN` at one moment, perhaps by `bugs/dead-session-across-failovers.md`. The first three did not recur in 4.5 million calls under 339 faults. The memory of two metadata nodes, the archive nodes' threads and the number of directories grew beyond the audit's limits. In half an hour at 389a1f61 they stayed within them, but one metadata node's memory still rose in every quarter. With small caches it stayed flat for 13 minutes | `audit.md`, `final-runs.md` |
| A shard restores the leases of about 100 slow clients a second, so 3,000 need half a minute. On an overloaded machine `test_unlinked_files_leave_no_leases_and_no_memory` can therefore reach too few leases. In a failover of over 0.7 s, clients also connect to the data and archive nodes (observed) | `final-runs.md` |
| An untraceable caller's `RWF_APPEND` is missed if a `stat` corrects the kernel's size just after the write has begun | |
| `test_calls_on_names_end_behind_each_holder_in_an_outage` has failed at load averages of several hundred, without a known cause. The last failure was followed by 28 passes under such load | |
| A `chmod` behind five or more `fsync` calls that wait for another mount's buffer gives `EAGAIN`. A writer that is paused for 1.4 s beside such a call gets `ETIMEDOUT` at its close (observed) | |
| A file that is relinked constantly may never finish its project review | |
| The `open` after a create can still fail for a squashed root. A cross-shard `unlink` returns before its quota is freed | |
| Cached names after a suspension, `munmap` before Linux 6.16, and one fault near saturation could not be tested | `unsettled-reports.md` |
| A wiped metadata node took 67 to 204 s to catch up beside bulk work (observed at a load average of 200) | |
| A restore of a 0.2.0 backup deletes again what 0.2.0 undeleted after it. A restore adds a missing location without regard to failure domains, and nothing separates two copies that are in one. A drain onto too small nodes may wait without a message | `bugs/archive-copies-in-one-domain.md` |
| In an outage, a truncation can exceed 30 s if its dirty pages exceed the write buffer. | `bugs/kernel-drops-dirty-pages.md` |
| A checkpoint repeats if its shard logs over 32 times `raft_retained_bytes` meanwhile. A storage node does not start if it cannot list a directory | `recorded-waits.md` |
| Beside an unreplayed segment, a reader with an outdated layout may time out. | |
| A detached or covered mount leaks its path at exit, which LeakSanitizer may report | |
| The test of caller inspection skips itself if calls are slow. The test of a killed mount also passes without the process that aborts its connection | `bugs/killed-mount-never-exits.md` |
| A stub's new copy gets no name if the search of its directory takes over 2 s | |
| Mappings and `sendfile` can show old bytes for a moment if their own mount is slow or busy with the file. A reader that gets no CPU between taking a page and reading the size can copy padding | `page-cache.md` |
| In outages, a store's page fault took over 30 s in 5 of 560 seeds of `firn_mount_sim --mappings` | `outdated-dirty-pages.md` |
| At a load average of 430, a reader once saw its own mount's `RWF_APPEND` record in place of another mount's. The likely cause is the 2 ms wait for the page's invalidation in `FinishWrite` | |
| `st_blocks` is too high while the count of one call's removed extents takes over 2 s, which needs millions of them | `order-of-waits.md` |
| An undelete that no archive node has recorded is undone by a restore, with a warning. A name hint is outdated if another mount renamed an open empty or released file in a directory on another shard | `recovery-acceptance.md` |
| Three replicas that all lack records give no checkpoint and no backup, and no command repairs them | `key_value_store.md` |
| A restore reserves only the released bytes but stores each chunk that has one, so really full data disks can refuse it. A reader can wait two claim timeouts too long behind a bulk sweep | `hsm-scheduling.md` |
| A file that an earlier version stored with over 32 names can leave its project until the review has run. fsck does not compare projects | `bugs/hard-links-project-usage.md` |
| A killed sole writer delays each open for writing by 2 s | |
| A client machine with half of the bandwidth that it needs had failed calls (observed on 0.2.0) | `scale-measurements.md` |

## The three weakest points

1. **The page cache is right only by a model of the kernel's size and pages.** Coherence across mounts added recalls, snapshots of mapped
   pages and an attribute check before reads. An independent test found 14 faults there in half an hour, half of them new. The mount's simulator
   has a model of the kernel, but one without direct reads, writes across pages, listings, links and `ptrace`.
2. **The kernel decides from its cached owner and mode.** The mount refreshes them after another mount's change. That has not run on Linux 6.1.
3. **The 30 s bound behind a busy file rests on `/proc`.** A probe measures each lock's queue, but only a search of the threads tells a waiter
   from a writer; see `lock-queues.md`.

The main job is far from its goal; `docs/performance.md` has the figures. `firn_sim` runs no backup and no class, fills no quota or disk under its clients, and its
files are too small for the background cleanup of layouts. The archive has never met real tape or a real cloud.
