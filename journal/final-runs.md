# Final runs of 0.4.0

A model that wrote none of the code made these runs on one machine with 32 cores and Linux 7.3, which other work kept at a load average of
80 to 890. So no duration here is a benchmark. The audits are at the end of [audit.md](audit.md).

## The reproducers of earlier bugs

Models that tested Firn independently have left 187 scripts outside this repository, each of which showed a bug in an earlier version. At 389a1f61, 177 pass.
One of the other ten was a new fault.

| Script | Load average | Result | Cause |
| --- | --- | --- | --- |
| `corrupt_table_truncates_checkpoint` | 810, 219 | A replica never caught up | **A fault, now [fixed](bugs/corrupt-leader-blocks-catch-up.md).** In its one run after the fix, the script killed the leader just as the corrupt replica was emptied for its rebuild, and so no majority was left. A copy that waits for the rebuild passes |
| `file_handle_of_existing_file_is_stale` | 871 | `ESTALE` | **Open**, and now a known issue. The mount does not export its inodes |
| `earlier_version_cannot_be_undeleted` | 866 | Only the last version is listed | **A missing feature.** The manual now says so |
| `syncfs_commits_nothing`, `directory_flock` | 313, 199 | As reported | The kernel sends no request; both are in the manual |
| `hidden_caller_open_waits_for_restore`, `hidden_callers_queue_without_probe` | 894, 835 | The setup times out | Their callers are outside the mount's PID namespace, and such callers now get `EACCES` |
| `many_extents_stall_shard` | 286 | It ends after 337 s; its writers have 320 s | By reading: four mounts make 4 million writes to one file, and each such write now commits. A copy that writes through one mount passes, and its slowest create took 0.1 s |
| `archive_expands_holes` | 203 | 17 MiB instead of under 10 | It counts the catalogs' two ballast files of 8 MiB. The volume has 4 KiB |
| `chown_notifies_every_client` | 417 | 122 `chown` and 793 `chmod` calls a second | It compares two timings. Without the 1,000 idle clients, at a load average of 607, `chown` reached 110 a second, so they did not limit it |

## The three failures at full size

The code was 928dbb06 but for unrelated changes. Each test ran once, unless the row says otherwise.

| Test | Load average | Result |
| --- | --- | --- |
| `test_tree_removal.py`: 200,000 files, all four variants at once | 115 to 470 | Passed, so no call took 2 s. `rm -rf` under strace took 554 and 578 s, and `firn rm -r` 14 and 20 s |
| `test_mover_faults.py`: 5,000 restores | 200 to 430 | Passed |
| `test_many_clients.py`: a failover under 3,000 clients | 104 | Passed, with no failed call and at most 3,336 descriptors in a server. The file's tests of overload and of the main job passed too |
| `test_many_clients.py`: leases of 2 million unlinked files | 146 at the end | **Failed**: the load generator ran out of descriptors |
| The same, to find that cause | 77 to 462 | **Failed** at its precondition: 86,425 leases before the last unlinks, where it needs 107,002 |

In the first of those two runs the starved leaders moved. A client that refreshes its cluster map connects to the data and archive nodes too, as the
second run's sockets showed. So 3,000 clients in one process can need 24,000 descriptors, and the machine's hard limit was 20,000.

In the second run a leader logged many clients as slow, and a slow client gets no leases. All 3,000 share four threads, so starvation is the likely
cause, but no run on an idle machine has confirmed that. The figures that the test exists for were within its limits: all 2 million files were verified, the
leases peaked at 111,646 and ended at 6,002, and each server's memory fell slightly over the second million.

## A fresh clone

At 389a1f61, `scripts/demo` passed at a load average of 530. Its output had six lines of cost counters after each step, which it now omits.
The package of `scripts/package` was installed in private namespaces. With it, the steps of the deployment guide, without systemd, and the README's
quick start worked outside the checkout. The compiler cache was warm and the build's Debian packages were already installed.
