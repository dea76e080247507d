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
| The audit allowed a refused release during a fault of any role | `docs/hsm.md` names only archive nodes and mounts | A single fault of a data node or mover allows none, nor does one of a metadata node unless a mount was faulty |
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
