# io_uring at the file position

2027-01-08. The review of assumptions found that on Linux 7.3 two io_uring writes with offset -1 overwrite each other. On a
direct-I/O handle the kernel takes its asynchronous path, which never stores the new position. Writers have had such
handles since the page cache was found to zero parts of writes (`audit.md`), so one fix had caused another silent loss.

| Option | Outcome |
| --- | --- |
| Document it | A silent loss under default settings |
| Give writers the page cache again | Brings back the zeros, and readers of released files need direct I/O anyway |
| Choose the page cache at `open` if the process has a ring | The ring may come later, and event libraries have one without using it for files |
| Keep the true position in the mount | It does not see `lseek` |
| Refuse an io_uring request that repeats the offset of the previous one | Refuses correct programs too, such as a database that reads its first page twice |
| On such a repeat, read the process's submission queue, and refuse only if it has offset -1 for this descriptor | Chosen |

The request itself does not show how it was made. The ring's `fdinfo` lists only pending entries, so the mount reads the
mapped array. Other programs pay for one read of `/proc/PID/maps` a second for each descriptor on which they seek back.

## After the page cache came back

With the cause of the zeros removed (`page-cache.md`), resident files have cached handles again, whose position the kernel
advances. That also ended a silent loss in the guard: a `pread` of bytes just written used up the check of that second, and
the writes after it overwrote each other. The guard remains for direct handles, which readers of released files need. There
it now checks every repeated write, and limits only the checks of reads to one a second.

## A write after a seek back

On a kernel with this defect (`bugs/io-uring-retry-never-comes.md`), after an io_uring write at offset -1, `lseek(0)` and `write` give `EINVAL`. No fix was found, for these reasons from the kernel's source:

- `fuse_direct_write_iter` passes an asynchronous request to `fuse_direct_IO`, which advances only a copy of the position. No reply changes that.
- `lseek` with `SEEK_SET` sends no request, and here it changes the position from 0 to 0. So the request and all that `/proc` shows are
  those of a program without the `lseek`, whose write would silently replace its first one.
- The mount could move the position through `pidfd_getfd`, but io_uring stores the old one when the request completes, after the reply.

The error stays, because the other answer would be a guess. A call with an explicit offset is admitted.

## The guards are gone

`FilePositionGuard` and `RetryGuard` guessed from old submission entries which request was a repeat. They refused a correct `write` after a seek back, and
missed repeats beside explicit offsets, for untraceable callers and with `IORING_SETUP_NO_MMAP`, which was a silent loss.

| Option | Outcome |
| --- | --- |
| Refuse to mount on a defective kernel unless io_uring is disabled | Rejected. Two builds of Linux 7.3 differed, so a kernel update could stop every client, although few programs use io_uring on an uncached descriptor. A mount without `CAP_SYS_ADMIN` cannot run the probe |
| On such a kernel, refuse each request of io_uring on a direct-I/O handle, but for appends | Chosen. It needs only the caller's current system call or thread name. A process with a ring waits in `open` instead, and gets a cached handle |

The probe now runs once, at the start, on every version. That removed about 250 lines. On a defective kernel each uncached request reads two files in `/proc`.
No such kernel was available, so the test makes the probe fail with a seccomp filter.
