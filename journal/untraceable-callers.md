# Callers that the mount cannot see, or may not trace

## Problem

A request from outside the mount's PID namespace has thread id 0. The mount had a second implementation for those callers: tables by
name instead of by thread, page fills that waited with a locked page, probe files for capabilities, and about 70 branches. It gave 8 known
wrong answers, and each fix added an inference (`bugs/hidden-*.md`).

A mount that sees thread ids but may not read `/proc/PID/syscall` (no `CAP_SYS_PTRACE`, or Yama's scope 3) took neither implementation's
precautions. Disjoint `pwrite` calls of two such mounts gave `ESTALE` in 10 of 10 rounds, and a page fault on a released file gave SIGBUS.

## Options

| Option | Outcome |
| --- | --- |
| Send untraceable callers down the paths of thread 0 | Keeps the whole second implementation and its wrong answers |
| Refuse both kinds | Hardened hosts and mounts without root on Ubuntu could not use Firn |
| Refuse thread 0, and keep a small slow path for untraceable callers | Chosen. A host's mount sees every container, so only a mount inside a container needs `--pid=host` |

## What is refused

`RouteRequest` answers `EACCES`. Writebacks, `RELEASE` and `FORGET` have no caller, and `FLUSH` and `FSYNC` only complete admitted work, so
those pass. With a foreign `/proc` a thread id would name another process, so the mount does not start.

## What stays for an untraceable caller

| Need | Slow path |
| --- | --- |
| A page fault cannot be suspended | The `open` waits for the restore. It holds no kernel lock. A `CREATE` does, so it gives `ESTALE`, and the kernel's retry sends an `OPEN` |
| `RWF_APPEND` is unreadable | The write is unidentified (`append-flag.md`): the log refuses it if it would replace data. The kernel's size follows other mounts under the inode's lock, and a recall waits 0.5 s for a brief writer |

Two unidentified writes at one size send the same requests for `echo >file` as for two appends, and no result is right for both. So one can get
`ESTALE`. Likewise `access` sends the same `GETATTR` as `stat`, and the kernel then decides alone. The manual lists these limits.

## Wrong guesses

- The test at the start was a read of `/proc/1/syscall`. That also fails where only process 1 is protected, which would have cost each open for
  writing a read of `/proc`. The mount now reads a child of its own, and asks about single callers only if that fails or it lacks the capability.
- `WaitBeforeCachedRead` looked like part of the second implementation, but io_uring needs it too (`bugs/read-of-file-released-in-pause.md`).
- Running the former tests of thread 0 on untraceable callers found three `ESTALE` errors that the tables by name had covered: a rename over a
  moving directory, an open on a slow link whose permission check outlasted the retry's handle, and a read whose resize took over 100 ms.

## Cost

About 800 lines of `src/fuse` went. An untraceable caller's `open` waits for a restore even if it reads nothing, or has `O_TRUNC`.
