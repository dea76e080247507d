# Permissions of FIFOs and sockets

## Problem

2027-01-07. pjdfstest failed 15 checks, all of which open a FIFO without permission. They had been put down as
impossible under FUSE. But any user of a login node could read another's FIFO or connect to their socket, whatever its
mode, and that is a leak. The kernel serves both itself, so no `OPEN` reaches the mount, and without
`default_permissions` it evaluates no mode either.

## Options

| Option | Cost |
| --- | --- |
| `default_permissions` | Not built. A `stat` takes 2 requests instead of 1 even with cached directories. Every create, rename and unlink also invalidates the parent's attributes, which the next check must fetch. The kernel ignores ACLs unless it also evaluates them, and knows nothing of root squash. |
| Refuse to create them | Breaks `rsync -a`, `tar` and job scripts. |
| Refuse the lookup to whoever lacks permission | Breaks `ls -l` and `rm` of another user's FIFO. |
| Refuse the lookup depending on the system call (chosen) | One read of `/proc` for a caller without both read and write permission. Files and directories pay one comparison. |

The wrong guess was that no request precedes the open. The lookup does, provided that the name is never cached, and the
mount already read `/proc/PID/syscall` for renames. The flags of `open` are in a register, so the caller cannot change
them between the check and the use.

A list of the calls that open would miss `openat2`, io_uring, `open_tree` and the other numbers of 32-bit programs. So the
list holds the harmless calls, and all others need full permission. `O_PATH` counts among the others, because
`/proc/self/fd` reopens a descriptor without a lookup. The owner is exempt: glibc's `fchmodat` uses `O_PATH`.

## Result

pjdfstest passes without exceptions. A system test compares 12 calls by 3 users under 3 ACLs with a local disk.

One case stays open, and only `default_permissions` would close it: a user who may open a FIFO in one direction can
reopen that descriptor in the other. If `/proc` is unreadable the lookup is allowed, because otherwise a mount in a
container would fail `ls -l` and `rm`.
