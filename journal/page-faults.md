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

`tests/system/test_page_faults.py` has each blocking case above, with two waiting mappings of the file and the archive
paused: every call returns within the test's 2 s, and the mappings then read the right bytes. Sixteen threads of an
unprivileged user wait together. git merges, repacks and clones a fully released repository.

Anything that cannot be stopped keeps the old behaviour, which blocks nothing either: a fault within a system call gives
`EFAULT`, and a thread that a debugger already traces, or that the mount may not trace, gets SIGBUS. The design relies on
the kernel's order of checks in the fault path, which is not a documented interface; on a kernel with another order the
result is SIGBUS, not a hang. `restore_on_fault = false` turns it off for sites that forbid tracing.
