# Second reading of changed tests

A model that had written none of these changes compared each with the guarantees. The changes are those from 1342da0 to feb7e15, and the
older ones that had no recorded reader.

## Made strict again

| Change | Finding | Now |
| --- | --- | --- |
| `test_adopted_names.py` got three new tests | They overwrote `test_file_that_is_renamed_before_its_archive_is_adopted_under_the_new_name` | It is back unchanged, in `test_archived_names.py`, and passes |
| The simulator's `LookUpAsKernel` asks again for a file without a lease | The kernel does so too, but the lookup's own attributes were no longer checked | Half of those replies are checked as before: they may miss only buffered writes |
| `WasOvertaken` explains `ESTALE` of a write | It applies only where `promises.cc` already allowed the error, but also covered writes that were applied or never buffered | It excludes both |
| The fixture of `OneRoundCommitTest` drops `FindIntent` | That changed the faults of three older tests | Only the new test drops it |
| The simulator accepted a history with `allows_empty_shards` | The right disks must need no such option | It is off |
| The audit allowed a refused release during a fault of any role | The manual names only archive nodes and mounts | A single fault of a data node or mover allows none, nor does one of a metadata node unless a mount was faulty |
| The audit subtracted a mount's whole pause from a call's duration | The call may overlap only a part | It subtracts the overlap |

With these, 500 seeds of the simulator passed, and so did an audit of 197,228 calls under 19 faults of metadata nodes, data nodes and movers.

## Accepted

| Change or exemption | Verdict |
| --- | --- |
| The audit's content model | Stricter: a read counts from its own start instead of its `open`, and a write from its return |
| The simulator's content model | Stricter. It drops only bytes that a later change has replaced, as a local disk does. Under faults it does not require a read to see a buffered write, which D1 allows for a faulty mount; for a fault of a server only the audit checks that |
| The rank check exempts the operator | Stricter for shards, which may no longer call a data node at all |
| `test_data_node_with_a_corrupt_index_rebuilds_it` waits 2 s before a kill | That only prepares the table file. The fault, the limit and the assertion are the same |
| `starve_process` ends after 15 s instead of 10 | A cap on the fault, which can only get longer |
| `is_stopped` ignores a mount's threads in its own calls | They have no socket, so the pause is complete |
| `test_invisible_caller_gets_what_its_groups_grant`, the shorter list of `isolation.py` | Stricter |
| The other five tests that are gone since 6dc1778 | Each has a successor that expects the fixed behaviour |
| A fault of the caller's own mount counts as an outage | A2 and A3 cover only other mounts |
| No limit for locks; `EIO` after a lost lock; `ESTALE`, `ECANCELED` and `EBUSY` in races; the margins of G3 | Each is in a guarantee or in the mount's table of errors |
| With a `purge_delay` of 1 ms every refused undelete passes; the restored backup is checked by `fsck` | Allowed by H7, but no evidence for it or for H8. `test_undelete.py` and `test_backup.py` are |
| A serving shard on old disks may purge an outdated copy | It serves only if those disks lack no change, and the simulator checks that it serves |
| The rank check skips the map's methods, and the order check `no_wait` prepares | Neither waits |
| `ESTALE` in `test_concurrent_truncation.py` | Only for callers that cannot be traced, as the table of errors says |
| Faults on machines 20 s apart, and 60 s after a lost disk | A4 promises redundancy after a fault, and a second lost disk is outside the model. The limit of 60 s is the same, but the runs show less about faults in quick succession |
| `test_archive_omits_holes_and_a_restore_keeps_them` waits for purges | The bound is the same, and an archive of holes would still exceed it |
| `mover_test` in six processes | The same cases. A hang still exceeds CTest's limit |
| The simulator waits for the report of a regrown disk | After the faults and the workload; no check is skipped |

The simulator still allows a refused release under any single fault. The audit now covers that.

## The changes up to 11d5863

Another model read 1c946e3, and all changes of the audit and the simulator since 6dc1778.

| Change | Verdict |
| --- | --- |
| `test_stored_cluster_is_intact_and_usable` accepted a retirement that found no volume | The cause is confirmed: in 2 of 5 cases a pending purge emptied a closed volume, which its node then erased. But the exemption covered any volume, and the repack found no dead bytes at its start. Replaced: the test waits for the purges, and each retirement must succeed |
| `test_slow_mount_is_named_and_gets_no_leases_until_it_recovers` accepts a revocation in an earlier round | As strict. In the failed run's log the mount became slow after 11 s and stayed so. A slow mount gets no lease, so the old condition could no longer hold |
| The simulator let another client's uncommitted write explain a size and times | Too loose: a refused write did so for the rest of the run. Now only until its call ends |
| Beside such a write it accepted any mtime | Too loose. It may no longer be below both the mtime and the ctime of the stored version |
| It accepts a refused undelete of an archived file that was truncated to 0 bytes | The manual called that file both recoverable (empty) and outdated (modified), and now only outdated. The model also forbids its return. Accepted, but the promise for empty files is narrower |
| It accepts a link into a project in which the file has a name | As in `docs/operators/policies.md`. The model takes those directories from the stored inode, so it would miss a stale one |
| A file with several names may be in any project but none | Stricter than before. It need not be the project of one of its names |
| It takes the order of overlapping writes from the commit, omits `replaced_bytes`, and bounds the enumerated sizes | Accepted: both orders are right, no program sees the counter, and no write lowers a size |
| The audit and `scripts/audit` | No check is weaker. The new check of quotas would miss an `EDQUOT` below the limit |

With the two stricter checks, 3,300 seeds passed.

## ec4ca85, 309ba6b and 79859f7

A model that wrote none of these changes read them.

| Change | Verdict |
| --- | --- |
| The simulator's quota check takes a commit's new size from the content model | As strict, from reading; seed 36 was not run again. It still reports both a refusal within a quota and a change beyond one. The size differs only if another client's change has replaced the commit's last bytes, by the rule against which reads are already checked. The check of the order still runs for each applied change |
| `test_calls_fail_if_the_mount_cannot_lower_the_size` uses a mount that cannot see its caller | As strict: the same assertions and limits, in a case that still fails. The former case must now give the right bytes and size, in `test_detached_mount_reads_a_shortened_file`. It no longer covers a visible caller whose resize fails, such as one on a read-only bind mount of a covered mount. In one experiment, `pread` and `lseek` gave `EIO` at once there |
| `test_restore_reads_the_replacement_of_a_lost_copy` keeps the second node down longer, and waits 30 s and 60 s instead of 5 s and 10 s | As strict for the bug, whose wait has no end: on 11d5863 the queued case still fails and the control passes. A delay of 10 to 60 s would now pass, as in the control |
