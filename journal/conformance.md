# Conformance runs

## Problem

The system tests called the file system from Python, on one new kernel, from the mount's own PID namespace. So plain
`stat` could hang without a test failing, and nothing was known about the kernels and containers that a lab has.

## What each run found

| Run | Finding | Outcome |
| --- | --- | --- |
| 26 shell commands on resident, released and partly released files | Python's `shutil`, Java's `transferTo` and Rust's `io::copy` failed on partly released files only: they fall back to `read` before the first byte, not after it. | They wait now (`page-faults.md`). |
| xfstests | Privilege bits, a lock that survived `close`, and `fstat` of a replaced directory | `write-attributes.md`, `file-locks.md` |
| fsx with releases | `copy_file_range` failed with `EINVAL`, and punching a hole with `EOPNOTSUPP`. Both were documented, but fsx probes a feature once and then relies on it, as real programs do. | The copy waits; `xattrs-and-holes.md` |
| Own PID namespace | 63 of 383 tests failed, nearly all with errors or denials. Three lost or misplaced data silently: a large append was split, `RWF_APPEND` overwrote a record, and so did io_uring at offset -1. | Below |

`fsx -k` between releases was the first plan. It reads the whole file at its start, so every operation would have met
resident data. Releasing inside its close-and-reopen step keeps its model of the file, and the next operation meets a stub.

## Writes of callers that the mount cannot see

A request shows neither `RWF_APPEND` nor io_uring's offset -1, and here `/proc` does not either.

| Case | Option | Outcome |
| --- | --- | --- |
| `RWF_APPEND` | Refuse every write at an outdated size | Fails MPI ranks that write adjacent blocks |
| | Refuse it only if the range holds data, and raise the kernel's size | Chosen: the repeat succeeds, with or without the flag |
| Offset -1 | Give such callers the page cache for released files | Every `read` of an `O_RDWR` descriptor would fail |
| | Refuse a write that starts where the previous one did | Chosen first. It also refused HDF5, which writes its superblock twice. Reads still repeated their range, and the same rule would refuse any program that reads a header twice. |
| | Let such a caller's `open` for reading wait for the restore | Chosen. The handle is then cached, so io_uring, HDF5, page faults and `sendfile` are all right. An `open` that reads nothing restores the file too. |

The refusal remains, after Linux 6.1, for reads through `O_APPEND` descriptors, which are always direct.

## Emulation

With the default cluster, 4 workers on 6 emulated cores of a busy host never got a cluster ready in 60 s, and 2 workers
finished 16 tests in 8 minutes, with `ETIMEDOUT` in between. An idle cluster took 1.3 emulated cores. The kernel sees
only the mount, so these runs use one metadata server and one data node.

Even so, the runs had to be split. The first ones gave 331 passes, and two failures that were differences of 6.1: `sendfile`
waits even with `restore_on_fault` off, and `MAP_SHARED` of a released file fails. Skipping those tests also left Python's and
Java's copies untested there, so they now restore only the file that they map, and another test checks the waiting `sendfile`.

Three guests with four workers each were a mistake at a host load of 170: each got under two cores, and timed out compiling
Go. Two tests of equal renames, which had passed before, timed out too. With one worker in each guest, and the test programs
compiled on the host, the total reached 414 of 422; 139 of them ran on the last build. Four tests timed out once at a host
load of 100 to 340, and passed when repeated: git on resident files, `readdir` during removals, the large mapping under a range
lock, and the 2 s bound on a read beside many blocked ones. The repeats of the first two, and the partly released programs,
had a timeout of 1,000 s. The pass of `readdir` took 81 s.

## What the skips of an isolated mount hide

The skipped tests of appends, truncation and rename races were run with the skips removed. They fail with errors or with the
documented file position, except three cases: two mounts whose `RWF_APPEND` writes were both still buffered overwrote each
other, and neither got an error. Marking every such write as an append would fail MPI ranks that write
different blocks. The shard now refuses such a commit if its range already holds data; see `append-flag.md`.

## The new tests against the old code

A test that passes says nothing until it has failed. These cover the faults that had no reproduction of their own.

| Fault | Test | How it failed |
| --- | --- | --- |
| Old or empty metadata | `test_wrong_metadata_halts_the_cluster_until_the_right_disks_return` | On `872ef2c`, the cluster started |
| Read-back from the page cache | `test_read_back_and_content_check_read_the_device` | On `872ef2c` |
| A lock that survives `close`; a replaced directory | `test_close_of_any_read_only_descriptor_ends_locks`, `test_open_directory_has_no_links_after_its_removal` | On `872ef2c` |
| Groups of hidden callers | `test_invisible_caller_is_denied_what_depends_on_its_groups` | On `872ef2c`, at the missing warning |
| Pins; `ENOSPC` beside running archives | `test_pins_are_limited_attributed_and_removable`, `test_writer_waits_for_space_that_archives_are_freeing` | On `872ef2c` |
| Full archive nodes | `test_full_archive_nodes_leave_new_copies_to_added_ones`, `test_drained_archive_node_is_replaced_by_one_with_space_in_another_domain` | On `872ef2c`: a failed archive, and a drain that never ended |
| Skipped links, dead movers, lost data in `status` | `test_symlinks_in_a_tree_are_counted_or_followed`, two tests of `test_cli_health.py` | On `872ef2c` |
| A clock one day ahead | `WallClockNeitherAdvancesNorDelaysPurges` | With the old comparison of wall times put back |
| Failure domains; full disks | `CopiesAreInDifferentDomains`, `WritersWaitForDiskSpaceThatThePolicyIsFreeing` | With the domains ignored, and without the wait |
| Clock drift; expired entries | Both `ClockDriftTest`s, `ExpiredEntryIsAbsentBeforeItIsEvicted` | With the old margin of 2%, and the old `Find` |
| Certificates checked only at the handshake | Four `RevocationTest`s | Without the recheck |
| Lock queues of hidden callers | Three cases of `test_slow_shards.py` | Without the probe: calls over 30 s |

The C++ tests do not compile against `872ef2c`, so there the fix was taken out instead. The page size has no test: no machine with another was available.

## After the own `SETATTR` and the recall of writers

On `1c65932`: xfstests has the same 161 passes and 9 failures, and fsx passes. In its own PID namespace the mount passed 336 tests and failed one with SIGBUS
(`page-cache.md`); two more lacked a library of the tests.

Linux 6.1, nine modules, at a host load of 100 to 230: 239 passed, 3 failed and 4 lacked that library. A second try gave no output in 500 s, and in a third the
guest was so starved that no call of a stress test completed. With one worker, 8 of those tests and their siblings passed. Two failed every time:

- `test_large_reads_survive_closing_other_descriptors_during_their_prefetch` gets `ETIMEDOUT`. It had passed on an earlier build, and an idle host has not been tried.
  If it fails there too, suspect the avoidance of slow data nodes.
- `test_two_hosts_redirect_to_one_file_at_once[isolated]`: a write fails. The likely cause is that an emulated `echo` outlasts the 0.5 s for which a recall is delayed.

## On 0.4.0

2027-01-10, on 192656fa with Linux 7.3 and libfuse 3.18.2, at a load average near 100. xfstests and Linux 6.1 were not run again.

| Suite | Result |
| --- | --- |
| pjdfstest 85a8aea | 8,770 checks of 238 scripts pass |
| fsx of xfstests 51346b3c, with the options below but `-U` | 2,960 to 8,138 operations in each run of 40 s, without a failure |
| fsx with `-U` | 4 of 5 runs failed after 60 to 2,281 operations: a read gave `EFAULT`. The fifth ran under `strace`. No byte was wrong |

The same binary later passed every run with `-U` that no stall of the machine ended. `bugs/foreign-registry-entry.md` has a cause that gives the same failure at the same operation.

## Repeating the runs

All need root. Build the suites outside this repository.

### pjdfstest

Build [pjdfstest](https://github.com/pjd/pjdfstest), then run `scripts/test --system -- -k pjdfstest --pjdfstest=DIRECTORY`.

### xfstests

1. Start two clusters, for the test and scratch file systems.
2. Install a helper `mount.fuse.firn` that runs `mount.firn firn DIRECTORY -o config=FILE` with the cluster that its first
   argument names. xfstests tells the file systems apart by their source, which for Firn is always `firn`, so the helper
   must preload a `mount` function that replaces the source.
3. In `_fs_type` of `common/rc`, map `fuse.firn` to `fuse`.
4. Set `FSTYP=fuse`, `FUSE_SUBTYP=.firn`, `TEST_DEV`, `TEST_DIR`, `SCRATCH_DEV` and `SCRATCH_MNT`.
5. Run `./check -g generic/quick -E FILE`, where `FILE` lists the tests that use block devices, swap, kernel modules,
   cgroups, huge pages, `drop_caches` or other kernel settings.

The cleanup of generic/394 raises a hard limit, so it needs `CAP_SYS_RESOURCE`.

### fsx

Use the fsx of xfstests. Its `-c` option closes and reopens the file, and drops the kernel's caches in between. In
`docloseopen`, replace that command by `firn hsm archive --wait FILE && firn hsm release FILE`, skipped for an empty file.
Then run `fsx -c 40 --duration=40 FILE` with each of these options:

| Options | Covers |
| --- | --- |
| none, and `-e 1 -X` | Reads, writes, mappings, truncation, holes and `copy_file_range` |
| `-l 9000 -o 3000`, `-l 12000000 -o 2000000` | Inline files, and files of several chunks |
| `-A`, `-U`, `-Z -R -W -r 4096 -w 4096` | AIO, io_uring and `O_DIRECT` |

### Another kernel

Boot it under `qemu-system-x86_64` without a network, with the host's `/usr`, `/etc` and this tree shared over 9p, and an
ext4 disk for `TMPDIR`. Load `fuse`, bring `lo` up, and run:

```sh
/usr/bin/python3 -m pytest --build-directory=build --small-clusters -m "not load" -n 4 --dist loadfile \
  tests/system/{applications,locks,mappings,names,permissions,reads,restores,writes}
```

Without KVM, programs run about ten times slower, so give the guest six idle cores. `--small-clusters` uses one metadata
server and one data node, because an idle default cluster already takes more than one emulated core.
On a busy host, omit `-n` and add `-o timeout=1000`, because a test's timeout includes the setup of its module.
