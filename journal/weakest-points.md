# Where the system stands

2027-01-08. The figures are in `docs/performance.md` and `docs/scale.md`, which mark every missed target. `audit.md` has every audit run.

## Open faults

| | Where |
| --- | --- |
| After a pause of its mount for 35 s, the `close` of a plain write gave `ESTALE` and discarded the buffered write | `audit.md`, W |
| A write and its close took 35.5 s on a mount that was cut off | `audit.md`, X |
| A listing took 3.0 s instead of 2, because a node resigned for a slow disk after that fault had ended | `audit.md`, V |
| The memory of a mount and of an archive node rose in every quarter of two one-hour runs. That may be a leak | `audit.md` |
| An `RWF_APPEND` write by io_uring, AIO or a hidden caller replaces no data, but stays at the kernel's size if another mount has left a hole there or shortened the file. No error says so | `append-flag.md` |
| A linked `O_DIRECT` append that io_uring issues within the same thread's plain write to that file counts as plain. From reading | `assumptions-third-review.md` |
| A reader that gets no CPU between taking a page and reading the size can copy padding, and a thread that stalls after its reply can keep a stale name for 1 s. Neither has been observed, and the kernel sends no request | `page-cache.md`, `kernel-caching.md` |
| A storage node that is paused from its last poll until empty metadata nodes run can fail to halt them. It quarantines its items. From reading | `assumptions-third-review.md` |
| `accept-history` fails on disks from before the removal of two voters of a group | `assumptions-third-review.md` |
| A backup restore deletes again what was undeleted after the backup. It can only count the candidates and warn | `recovery-acceptance.md` |
| A client machine with half of the bandwidth that it needs has failed calls | `docs/scale.md` |

## Four departures from the design

- A writer that shares a file with another mount's writer reads `/proc` for each write at the end. A sole writer does not.
- An open for writing waits up to 2 s for another mount's commit. Only that timer excludes a cycle.
- For a caller that the mount cannot see, opening a released file waits for the restore.
- A write to a full fast tier holds its inode's lock for up to 8 s while the policy frees space. Only a timer bounds that wait.

## The three weakest points

1. **The main job has no margin.** A mutation holds the kernel's locks for 1.7 ms, so the busiest directory and the rename lock are over half
   occupied at 26,000/s, and any pause becomes a queue of 0.2 to 1.4 s. Steal time causes most pauses, but not all, and the rest are not
   traced (`request-path-variants.md`). The last measurement with a restore never met a quiet host, so it does not exclude a regression. Repeat it first,
   also without the short time slice of polling threads. One later run of 40 s at 14,700/s, without a restore and with 2% of steal time, had p99s of
   5.5 to 18.8 ms in steps of 5 s, no call over 0.2 s and no transfer of a leadership.
2. **The page cache is right only by a model of the kernel's size and pages.** It no longer depends on delays for its answers, but it now needs
   system calls of the mount on itself, and its waits end in errors. The simulator cannot reach it, and every new way of running the tests has
   found something there, most recently SIGBUS for hidden callers.
3. **Wrong metadata disks together with moved replicas.** The simulator and a second reader found three ways in which that deleted or stranded
   the right replicas, all in the last hours. They are fixed, but the rules are spread over the planner, the replica host and two commands.

The simulator runs no backup, and the archive has still never met real tape.
