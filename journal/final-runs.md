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
| The corrected test, with classes and resident quotas | 115 to 369 | Passed: at most 111,440 leases, 95,091 on files before the last unlinks, and the initial 12,002 after them. Memory grew by 3.1 to 5.0% over the second million. No leader moved, so the earlier precondition held too |

In the second run all 2 million files were verified, the leases peaked at 111,646 and ended at 6,002, and each server's memory fell slightly over the second million.

### Why the lease test failed

No product change was found. Starvation moves leaders and makes clients slow, and the test did not allow for moved leaders.

| Cause | Evidence | Change |
| --- | --- | --- |
| The precondition counted the 3,000 leases on each shard's directory. A new leader has none, and the clients take them only when they connect. After failovers of two shards, at most 106,002 of the required 107,002 can exist | The second run ended with 6,002 of its initial 12,002. With 300 clients and three moved shards, the count stayed at 10,256 of 10,702 for a minute, with no slow client | The test requires the same 95,000 leases on files, and subtracts only the initial leases of shards whose term is unchanged. That reproducer then counted 9,935 of the required 9,500 |
| A client whose calls fail for 0.7 s asks three servers for the cluster map, other ones each time. So 3,000 clients can need 24,000 descriptors, and the hard limit of a process was 20,000 | The connections do not leak: one that is unused for 60 to 120 s is closed. In the second run the count went from 9,050 to 10,921 and back to 9,040 | At full size the same clients and four threads run in two processes |
| A slow client gets no leases. Each generator thread serves 750 clients | In the third run up to 2,068 clients were slow at once. While none was, the median count was 110,548 | None |

The first cause explains at most 6,000 of the 20,577 leases that the second run lacked. The rest were slow clients or a failover just before the count; its logs do not say which.
By reading, a shard sends 256 probes at each check, and a client needs 32 timely checks. So 3,000 slow clients need about 38 s to recover, of the 60 s that the test
waits. In the third run their number fell from 1,841 to 374 in 13 s. The test can still miss its precondition on an overloaded machine. A second reading found that the final check still allowed for all initial leases, so after a failover as many leaked ones passed. It now counts the leases on files.

## The metadata node's memory in the audit

It rose from 112 to 174 MiB in 21 minutes with the default `store_memory_limit` of 512 MiB. That allows each of the 8 shards 4 MiB of recent keys and a memory table of 4 to 16 MiB, and
the node a block cache of 16 MiB plus three times its files. These fill slowly under the audit's load. The same seed was repeated with a limit of 16 MiB, so that they fill at once.
Medians of the node that kept running, in MiB, for successive periods of 200 s in one run:

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Resident | 85 | 96 | 95 | 95 | 95 |
| `firn_heap_bytes` | 38 | 45 | 44 | 44 | 45 |

So the growth was the stores' bounded caches. A leak outside them of over 1 or 2 MiB in 10 minutes would have shown; a slower one is not excluded. No run with the default limit
was long enough to level off. This run was interrupted before its history was checked.

## A fresh clone

At 389a1f61, `scripts/demo` passed at a load average of 530. Its output had six lines of cost counters after each step, which it now omits.
The package of `scripts/package` was installed in private namespaces. With it, the steps of the deployment guide, without systemd, and the README's
quick start worked outside the checkout. The compiler cache was warm and the build's Debian packages were already installed.

## The repeat after the last fixes

The first three rows ran on ecceb85d, which has classes and resident quotas, at load averages of 80 to 270. Two small fixes followed, for
a lookup's lease term and a rename's retry. The simulators ran on 6d9f16f5, which has them.

| Check | Result |
| --- | --- |
| The [independent record](final-check.md), all 12 scenarios | 803,087 calls, no violation. The slowest took 2.0 s, and 17.0 s in the outages |
| The 187 reproducers | 179 pass. The other eight are those above, without the corrupt table and the `chown` |
| The audit, seed 50403, 30 minutes | 3,258,100 calls under 257 faults, and resources within their limits. One violation of A3: `ESTALE` from a writer whose mount was paused for 35 s while another mount deleted its file. The manual gives that error; the check does not allow it, and was not changed |
| `firn_sim`: 12,000 new seeds, 4,000 with `--split`, 2,000 each with `--backend` and `--disks` | Two fail. In 6030773 two faults of the back end overlap, and an intact copy is marked as bad: a known issue. 6041888 is probably a fault of the check |
| `firn_mount_sim`: 4,000 new seeds, and 2,000 with `--split --takeovers` | In three, a queued call takes over 30 s: a known issue |

Before these fixes the same numbers of other seeds had 8 and 24 failures. They led to seven fixes of the product, more than the
audits, the record and the reproducers together, for about three core-hours. A further 12,000 seeds found the stale lookup. CTest's fixed seeds had passed throughout, so run new ones after
each change of a protocol.
