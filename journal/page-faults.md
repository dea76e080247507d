# Page faults on released data

## Problem

A program that maps a stub without reading it got SIGBUS. git maps its index and packs, and `numpy.memmap` its arrays.
The read behind a fault holds a page lock, so deferring it blocks a truncate, a write, a `stat` after a remote shrink, a
`chmod` after a remote append and a second `mmap`; an unlink behind those then holds the directory.

## Options

The first four were rejected on the earlier measurements of those cases, and not built.

| Option | Why it does not close every case |
| --- | --- |
| Defer only faults in user mode | Solves `write(fd, mapping)`, which faults under the destination's lock. The page stays locked for all other cases. |
| Fail deferred reads before a reply that changes the size | A write or an `mmap` blocks in the kernel before any request is sent. And the failed fault is SIGBUS after all. |
| Detect a stuck lock and break it | Needs a scan of other threads' kernel stacks, and breaking it is SIGBUS again. |
| Defer for a bounded time | The kernel retries twice, so it only helps restores shorter than three such times. |
| Fail the read, and stop the thread in user mode (chosen) | |

Every variant of deferring keeps a lock while it waits. The way out is that the *thread* waits and the *read* does not.

## How it works

When the fault handler has to wait for I/O, it drops the address-space lock and later starts again. If a signal is
pending at that point and the fault came from user mode, it returns to user mode instead, whatever the read's result,
and the instruction faults afresh when the thread next runs. So the mount makes a stop pending, fails the read, and lets
the thread go when the restore has ended.

SIGSTOP would do, but stops the whole process, and its shell reports the job as stopped. `PTRACE_SEIZE` and
`PTRACE_INTERRUPT` stop one thread and tell nobody. The mount reads no memory or register. It polls for pending signals
every 100 ms and detaches for them, so handlers run and the thread can be killed. If the mount dies, the kernel detaches.
The first version called `ptrace` on the event loop. But attaching waits for an `execve` in the same process, which may
be waiting for the mount, so the calls now have a thread of their own.

Only a thread that `/proc/TID/syscall` shows asleep outside a system call is stopped, and only for the single-page read
that follows a failed read-ahead. A failed restore is remembered for a second, so that the repeated fault gets SIGBUS
instead of starting another.

## Result

`tests/system/restores/test_page_faults.py` has each blocking case above, with two waiting mappings of the file and the archive
paused: every call returns within the test's 2 s, and the mappings then read the right bytes. Sixteen threads of an
unprivileged user wait together. git merges, repacks and clones a fully released repository.

Anything that cannot be stopped keeps the old behaviour, which blocks nothing either: a fault within a system call gives
`EFAULT`, and a thread that a debugger already traces, or that the mount may not trace, gets SIGBUS. The design relies on
the kernel's order of checks in the fault path, which is not a documented interface; on a kernel with another order the
result is SIGBUS, not a hang. `restore_on_fault = false` turns it off for sites that forbid tracing. Those can set
`restore_on_open`, which restores a file before it can be mapped. It is off by default, because a program that opens a
file and reads nothing would then wait for tape.

## System calls

`sendfile`, `splice` and a `write` from a mapping fill the page cache too, and got `EINVAL` or `EFAULT`. Copy tools fall back
to `read`, but nginx sent status 200 without a body, and Java's `transferTo` and a copy of a partly released file failed.

| Option | Outcome |
| --- | --- |
| Defer the read while the mount has no writable descriptor, and fail it when one is opened or the size changes | Not built. The call still fails in those cases, a `write` from a mapping into Firn can never wait, a second `mmap` blocks, and `splice` keeps its pipe locked |
| Have the kernel restart the call | FUSE rejects errors from 512 up, which include `ERESTARTSYS` |
| Stop the thread as for a fault, and rewind it to the call (chosen) | No lock is held while it waits, whatever the destination |

The thread stops on its way out of the failed call. If its registers show that call with the error of a failed page read, the
mount waits for the restore and moves the instruction pointer back. So the statement above, that the mount touches no
register, now holds for faults only. Only calls that have no effect when they fail are restarted; a `recv` into a mapping may
have consumed a datagram. A call that has copied some bytes returns that count, and the next one waits. SIGINT and SIGTERM
give `EINTR`, as for `read`. The ARM64 branch has not been run.

Linux 6.1 serves both calls by a direct read, which waited already, but with the pipe locked, and returned `EINTR` for any
handled signal. A direct read that meets released data therefore looks at its caller once, and takes the same path.
