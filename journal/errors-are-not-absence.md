# An error of the medium is not the absence of a copy

**Found by** a model's independent fault test, and by reading the code with a remote store in mind.

**Symptoms.** With both nodes' `volumes` failing for 15 s, 80 of 80 copies counted as lost, a reader got `EIO` in 0.2 s, and a release
retired an intact object. A start on a bare mount point did the same. Separately, only the per-copy inventory noticed a removed
volume: after 51 s in a small cluster and, calculated for 1.5 billion files, after about 7 days. `safe-to-stop` meanwhile accepted the other node.

**Cause.** A copy had two states, good and bad, and every failure chose the second. `ENOENT` from a bare mount point is also
indistinguishable from that of a removed file. The earlier fix for a volume that cannot be opened (`bugs/unopenable-volume.md`) had made it worse on purpose.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| How does the medium prove its identity? | (a) Any other volume exists: fails for a node with one volume. (b) A marker file: needs create, sync, rename and a read. (c) A marker directory | (c). One `mkdir`, one `opendir`. It is consulted only after a failure and before a creation or removal, so a successful read costs nothing. An absence counts only if it repeats between two good checks, since an outage can end between the failure and the check |
| A start without the marker | Refuse, or start and wait | Wait. The catalog still serves purges and imported volumes, and a late mount needs no operator. The scan of open volumes is deferred with the listing |
| A read error of one volume | (a) Never mark it: a dead sector then leaves one copy for good. (b) Mark it bad: the bug. (c) Mark it, and clear the mark if no peer has a copy | A third state, *unreadable*: rebuilt like a bad copy, but `UNAVAILABLE` to every confirmation, and never lost. (c) was dropped because two unreadable copies would clear each other, and a release would then go ahead. Only a verified read clears it |
| A short volume that returns | Clear the mark when the size fits | Only for imported volumes. An open volume that was truncated can grow past the gap, so own volumes become unreadable, and the scrubber decides |
| Noticing a lost volume | A faster inventory, or a pass over volumes | A pass with one size for each volume, every 5 s or 10 times its own duration. No interval is short enough for `safe-to-stop`, so that requests a pass and waits for it |
| `hsm archive` of an archived file while no node answers | Succeed; queue a new archive; fail | `EAGAIN`, as a release does. Queueing would copy a whole archived tree again after a pause of 1 s, and would first restore every released file |

**Cost.** A reader whose only copy gives `EIO` for good waits until the operator removes the volume's file. `rm -rf volumes/*` removes the
marker too, so the node then waits instead of rebuilding. The simulator's rule that a request without `--wait` never fails beside a frozen
archive now has one exception: `UNAVAILABLE` for a file that has been archived.

**A wrong step.** The first version chose the kind of confirmation by the request's verb. The policy's release request leaves the verb at its
default, which is archive, so the policy released nothing. 150 simulator seeds passed all the same; only their count of 0 policy releases, and two other tests, showed it.

**Imported volumes.** `imported/` has no marker, because Firn does not write there. Any file in it stands for one, and while it is empty or absent its copies are unreadable.

**Tests.** `test_archive_node_failures.py::test_outage_*`, `test_archive_maintenance.py::test_archive_never_succeeds_for_a_file_without_a_copy` and
`test_safe_to_stop_refuses_at_once_after_the_loss_of_the_other_volume`; `CopyRepairTest.ReadErrorsOnBothNodesLoseNoCopy` and `RemovedVolumeIsNoticedWithoutTheShard`.
