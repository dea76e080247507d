# Sanitizers and fuzzers

The first run of the suite under AddressSanitizer with UBSan, and under ThreadSanitizer, was at commit `05c7d29`, with
clang 19. The 32 cores had a load average of 110 to 200, and 10 system tests ran at a time on each build. No limit of a
test was changed. Reports went to files (`log_path`), to catch those of short commands too. So a report did not by
itself fail a system test, and the files were read afterwards. The sections after the findings cover later runs.

## What ran

| | `address,undefined` | `thread` |
| --- | --- | --- |
| Unit test executables | All 14 pass | All 14 pass |
| `sim_seeds` (300 seeds), `sim_determinism` | Not run | Pass |
| 407 system tests: not `load`, not `test_specs.py` | 404 pass, 2 fail, 1 skipped | 404 pass, 2 fail, 1 skipped |
| Teardown errors among those (finding 3) | 11 | 4 |
| 37 `load` tests | 2 pass (`rm -rf` during a restore), 1 fails, 34 not run | 1 passes (the same), 36 not run |
| Sanitizer reports | None | 30, all finding 1 |

The skipped test is pjdfstest. The `load` tests were stopped for lack of cores; they include all of
`test_node_faults.py`.

Each fuzzer ran for 60 s under `address,undefined`, from an empty corpus, and found nothing.

| Fuzzer | Inputs | Edges covered |
| --- | --- | --- |
| `frame_fuzzer` | 114,246 | 229 |
| `log_fuzzer` | 730,759 | 539 |
| `volume_fuzzer` | 290,759 | 884 |

## Findings

1. **ThreadSanitizer: a race in `ASN1_STRING_cmp` between the first handshakes of two threads.** One thread wrote 20
   bytes under the lock of the authority's certificate, and the other read them without it. That matches OpenSSL's lazy
   parsing of extensions, which it publishes with an atomic flag that an uninstrumented library hides. A suppression
   for libcrypto would also hide real misuse of a session, so `CreateTlsContext` now parses the extensions before the
   certificate is shared (`6750ae8`). With that change, 25 further system tests gave no report. The existing suppression
   for RocksDB remains, so races whose stacks include that library are not seen.
2. **Both of two equal renames succeeded** (`test_rename_races.py`, `new_target`), in all three sanitizer runs, by round
   39. This is a wrong answer, not a missed time bound. `8980c27` fixes a double rename, and the test passes on a release
   build that includes it. The slow builds expose the race well, and have not run with that fix.
3. **Teardown raised `UnicodeDecodeError`** on `/proc/mounts` while another test had a mount point with the byte 0xff.
   Fixed in `36f4bb0`. The error skipped the search for crashes in the logs; a search afterwards found only one abort,
   after an injected sync failure.
4. **`pread` failed with `ETIMEDOUT`** in two tests, which both pass on a later release build. Slowness is the likely
   cause, but that is not proven.
   - `test_large_reads_survive_closing_other_descriptors_during_their_prefetch`, under `thread`, in both of two runs.
   - `test_reader_under_lock_sees_growth_while_its_mount_writes`, under `address,undefined`, in its one run. Another
     thread writes to the file in a tight loop, so starvation of the read is also possible.
5. **`test_unlinked_files_leave_no_leases_and_no_memory` failed** under `address,undefined`, with no report file. The run
   was stopped before it printed the cause, and the test was not repeated on a release build.

## The two timeouts were defects

Both failed again at the first attempt, so slowness only exposed them. A slow link or disk would do the same.

- **Prefetches collapsed the reads of a slow client.** 32 readers put up to 256 MiB in flight. The queue made every read
  exceed the hedge delay and then the 2 s of an attempt, so each was sent three times a round and its answers arrived
  after it was abandoned: "no answer" from three healthy nodes for 20 s. Prefetches now share a window that starts at 8 MiB,
  grows while it is used and reads take under 250 ms, and shrinks otherwise. Under `thread` the test went from failing
  after 60 s to passing in 14 s (two runs). A queue in front of all reads was rejected: reads of chunks whose nodes are
  down would have filled it. Reads that a caller waits for are bounded only by the number of callers.
- **Tiny writes built an unbounded backlog.** The write buffer counted bytes, and a commit holds 4,000 ranges at most, so
  one-byte overwrites could queue 17,000 commits in 64 MiB. A read, `fsync` or `close` waits for all of them. Each
  range now costs 2 KiB of the file's budget, which leaves 8 commits. The unit test, on simulated disks of 500 ms, fails without
  that.

## The load tests

No limit was changed, and the load average was 70 to 150. The first `address,undefined` run predates admission control;
the other runs include it.

| Build | Result | Reports |
| --- | --- | --- |
| `address,undefined`, 6 tests at a time | 34 of 37 pass | None |
| The same with admission control: those 3 and the new overload test, one at a time | 4 pass | None |
| `thread`, 3 at a time | 36 of 38 pass | In 2 of the 36 |

- Two `address,undefined` failures were in `test_many_clients.py`: calls and handshakes timed out at leaders that stayed
  in office. That is the collapse that admission control removes, and probably was finding 5. The same test had failed
  like this on a release build at full size. The rerun also had fewer neighbours, so it does not isolate the change.
- The other three failures are a rename of 11.1 to 11.6 s, against a limit of 10 s, while no other kind of call took over 4.3 s.
  The median rename took 39 to 122 ms instead of 3. The likely cause is the kernel's lock for renames between
  directories, which passes one at a time on each mount and could not keep up with the arrivals.
- **Open: a race that ThreadSanitizer reported twice,** in `memset`, while a metadata server was starting. One party was a
  lane's thread. The harness kept only the last 30 lines of a log, which lost both accesses; it now prints a report from its
  start. Over 200 further starts gave no report. Lazy initialization in an uninstrumented library, like finding 1, is a guess.

## On quiet machines

The 38 load tests, at most two to a virtual machine of 8 cores, at about commit 51e79a4. Under `thread` 37 pass, the
slow renames included. `test_unlinked_files_leave_no_leases_and_no_memory` fails there: a server's resident size grew by
13.5%, which includes the sanitizer's own memory.

That run also gave the `memset` race with both stacks. Two of RocksDB's compaction threads use one Zstandard context in
turn, and the atomic operations that hand it over are in the uninstrumented library. `libzstd` is now suppressed like
`librocksdb`; the test was not repeated. That this is the report seen earlier is likely but not certain, since one party
there was a lane's thread.

## All suites on 4583fb5

The load average was 70 to 190 on 32 cores. No limit was changed, and no failed test was repeated to make it pass.

| | `address,undefined` | `thread` |
| --- | --- | --- |
| 14 unit test executables and `sim_determinism` | 14 pass; `runtime_test` reports a leak (1) | All pass |
| 440 system tests: not `load`, not `test_specs.py` | 439 pass, pjdfstest is skipped | The same |
| 38 `load` tests | All pass | 36 pass; (3) and (4) fail |

ThreadSanitizer reported nothing, so the suppression of `libzstd` has now run.

1. **LeakSanitizer: 4 records of 32 bytes from `__cxa_thread_atexit_impl`,** in one of three whole runs of `runtime_test`.
   glibc allocates one for each `thread_local` with a destructor. In a trace of the store's tests all came from RocksDB, whose pool
   threads are still alive during the check. Why four were unreachable that once was not found. They are suppressed; memory
   that a `thread_local` owns is still checked.
2. **UBSan: an "invalid vptr" in `AcceptSurvivesExhaustedDescriptors`,** whenever the network tests ran alone. On a miss in its cache
   the check opens a pipe, and the test has left no descriptor. A program of three lines gives the same report. That build
   now skips the test.
3. **A rename of 12.0 s** in `test_killed_mount_loses_nothing_acknowledged`, against a limit of 10 s. Other calls took at most 3.4 s,
   the dead mount's lease. The median rename took 48 ms, while each mount gets one every 29 ms and the kernel passes them one at a time.
   That is the queue seen above, in a test that passed on quiet machines.
4. **The audit counted all its 58 processes as crashed,** also the four that never use Firn. None hung or printed a traceback, and
   the history had no other violation. Python 3.11 gives the status 1 to every child of a thread that `threading` did not start (reproduced),
   and execnet 1.9 runs a pytest worker on such a thread if its main thread is still busy (read from its source, not observed). The workers
   now exit before Python's shutdown.

**The memory limit under `thread`.** `test_unlinked_files_leave_no_leases_and_no_memory` passed under both builds. A further run
read `__sanitizer_get_current_allocated_bytes` in each metadata server after both rounds:

| MiB | Server 1 | Server 2 | Server 3 |
| --- | --- | --- | --- |
| Resident | 238, then 249 | 230, then 226 | 221, then 218 |
| Allocated by Firn and its libraries | 38.4, then 36.7 | 32.5, then 31.6 | 32.5, then 31.2 |

Firn's heap is a seventh of the resident size, and shrank while that grew by 11 MiB, mostly in the sanitizer's shadow memory and allocator.
The earlier growth of 13.5% did not recur, so it was not itself measured.

## All suites on aefb571

At a lowered priority, with a load average of 60 to 130. No race, memory error or undefined behaviour was reported.

| | `address,undefined` | `thread` |
| --- | --- | --- |
| Unit test executables and `sim_determinism` | All pass | All pass |
| 508 system tests | 507 pass, 1 is skipped | The same, with 70 teardown errors |
| 38 `load` tests | 37 pass | 36 pass, with 38 teardown errors |

- **The teardown errors are reports of a thread leak.** Idle workers now exit, each joins the previous one, and a server ends with
  `_exit`, so the last of each pool is never joined. The system tests now set `report_thread_leaks=0`. Eleven of the 70 were
  repeated with that, and passed.
- **Open: `test_killed_mount_loses_nothing_acknowledged` failed under both builds,** with renames of 12.7 and 17.7 s. Their medians
  were 57 and 72 ms, and other calls took at most 4.2 s. That fits the kernel's queue of renames, but it has now failed three of four
  times, and this commit has not run on a quiet machine.
- **Open: the memory limit failed under `thread`.** The three servers grew by 11.0, 6.1 and 4.6%. That run did not record the
  heap, so the sanitizer's memory is the likely cause, not a proven one.

## The two open tests on idle machines

Commit `e271105`, each run alone on 8 cores.

- `test_killed_mount_loses_nothing_acknowledged` passed 3 of 3 times under each build, so its failures above came with the load.
- The memory limit under `thread` failed 2 of 2 times, now with the heap recorded. Resident memory grew by 6 to 26%, while
  the heap of all six servers shrank, by 1.5 to 4.3% from 28 to 30 MB. So the growth is not in Firn's live allocations. The test is
  unchanged and still fails there; in a sanitizer build it should assert on the heap.

## With I/O, output, log and credential threads

No race, memory error or undefined behaviour was reported, but **neither build passes every test**. The load average was 60 to 450
on 32 cores. The stages of `scripts/test` ran separately, with 10 system tests or 4 `load` tests at a time on each build.

| | Commit | `address,undefined` | `thread` |
| --- | --- | --- | --- |
| 16 CTest entries | `ce26ec8` | 15 pass; (1) | 14 pass; (2), (4) |
| 749 system tests | `dc8a7c6` with the fix of (2) | 733 pass, 1 is skipped; (3) twice, (5), (6); 11 were not reached, and pass in a second run | 747 pass, 1 is skipped; (5) |
| 49 `load` tests | `59361b9` with the fix of (3) | 48 pass; (7) | 48 pass; (7) |
| 147 system tests with forced output threads | As the system tests | All pass | All pass |

An output thread works only while its loop is fast and a core is free, which a sanitizer build on a busy machine may never
reach. The last row therefore used a temporary patch that offloads every eligible reply and send. It covers the namespace,
kernel cache, page cache, lock, key rotation, rename race and restore race tests.

Fixed, and the affected tests pass:

1. **LeakSanitizer: 10 bytes in `fuse_test`.** libfuse 3.18 does not free its copy of a `/dev/fd/N` mount point. The test now
   passes its socket with `fuse_session_custom_io` (`dc8a7c6`).
2. **ThreadSanitizer: a thread leak in `runtime_test`,** the one that the system tests had turned off. A worker that exits when
   idle now detaches itself, and `report_thread_leaks=0` is gone (`9029962`).
3. **`unshare --pid firn cluster start` did its work and never exited** under `address,undefined`. LeakSanitizer's helper process
   starts in the new namespace, where it cannot trace the command. That launcher now turns the leak check off (`379578c`).

Open, with no limit changed:

4. **`mover_test` reached CTest's 1,200 s** under `thread`, and took 1,140 s under `address,undefined`, against 83 s without a
   sanitizer. It ran mostly at the lowest priority and got half a core. Each `DriveLoadTest` takes 160 to 280 s. The 11 cases that had
   not finished pass separately.
5. **`test_deepest_allowed_walk_can_be_killed_and_a_deeper_one_is_refused` reached its 240 s** in all four runs, still creating
   its 8,193 nested directories. It takes 28 s without a sanitizer. Firn's top function in a profile is
   `NodeTable::FindLocation`: `RenameLoopGuard::HasCurrentPath` visits all ancestors of each new directory, so the chain takes quadratic
   time. Starting from the parent's cached result should remove that, and has not been tried.
6. **`test_reader_under_lock_sees_growth_while_its_mount_writes`** ended its pytest worker after about 240 s under `address,undefined`, and
   a repetition was stopped after 150 s, both at a load average near 450. At 70 it passes in 21 s, and in 3 s without a sanitizer.
   xdist then stalled with 11 tests left.
7. **`test_unlinked_files_leave_no_leases_and_no_memory` counted 10,105 and 10,100 leases** instead of at least 10,702. A release
   build counts about 11,170, and 9,483 at a load average of 450; clients that are judged slow get no leases. Repeated under
   `address,undefined` with less load, it counted 11,147 and then failed the memory limit: the servers grew by 9.6 to 10.8%, from about 575 MB.
   The heap was not recorded. The test still needs to assert on the heap in these builds.

## With undelete, quotas, repacks and backups

Commit `4a5d287`, both builds at once beside other tests, at a load average of 50 to 270. No race, memory error or undefined behaviour was reported.

| | `address,undefined` | `thread` |
| --- | --- | --- |
| CTest | 15 of 16; `mover_test` reached 1,200 s, and passes as six processes | The same |
| 984 system tests | 983; see below | All, with the deepest walk, which is linear now |
| 51 `load` tests, 5 at a time | 48 | 49 |
| Their failures again, at a load average near 50 | 2 of 3 pass | Both pass |

- `test_archive_omits_holes_and_a_restore_keeps_them` counted 5 MB too much, probably a superseded copy of a half-written file. It now waits for the purges, with the same bound.
- In one `load` test of each build, `campaign` got SIGHUP, probably from the shell that had started the run.
- `test_failover_needs_one_descriptor_for_each_client` failed in both builds on the saturated machine: its generator exited with 1. I did not find out which calls failed.
- **Open:** under `address,undefined` the lease test held 10,451 and 6,457 leases before the unlinks, and needs 10,702. It passes under `thread`, now on the heap.
  The same precondition fails at full size on 8 cores. The rule that gives slow clients no leases fires when the clients' own process is saturated, so the test
  needs either a lower rate or a way to turn that rule off. It has not been run on an idle machine.

One test of the release build failed in a run at a load average near 200, which my timeout ended before it printed the name. All 986 passed in the next run.
At full size on 32 cores, the lease test passes: 111,707 leases, 12,001 after the unlinks, and no growth of memory.
