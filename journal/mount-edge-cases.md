# The mount's edge cases in 0.4.0

The manual states the mount's contract, in `docs/users/`. It used to list the branches of the code as well, with 50 durations on one
page, and a scientist could not find the few that matter. This file keeps those cases and their timers as they were in 0.4.0, for
whoever changes the code. They are not promises.

## What other mounts see

| After one mount has | Every other mount sees it |
| --- | --- |
| Created, renamed or removed a name, or changed attributes | As soon as the call has returned |
| Written, truncated or punched a file | As soon as the call has returned, in `read`, `stat` and mappings, also through descriptors that are already open |
| Stored into a shared mapping | After `msync`, `fsync`, `close` or an unlock |
| Moved a process's working directory | In `..` at once, and in `getcwd` within about a second |

Calls that do not overlap in time give the results of a local disk, whichever mounts they use. So MPI-IO, parallel HDF5 and
PnetCDF need no hint. Data is durable after `close` or `fsync`, or after each write with `O_SYNC` or `O_DSYNC`. Programs that
may change the same bytes at the same time need `O_APPEND` or a lock, as on one host:

- The resident data of an unlinked file stays readable and writable until its last close.
- A program that runs on any mount cannot be opened for writing or truncated, and a file that is open for writing cannot be executed: both give `ETXTBSY`.
  If a mount is silent, its programs stay protected for 30 s, and its writers prevent no execution.
- A listing is in byte order, and has each entry that exists throughout it exactly once.
- Changes through a shared mapping are committed by `msync`, `fsync` and `close`. Before Linux 6.16, `munmap` and the exit
  of the process only start that commit, so call `msync` before another host reads the file.
- Permissions follow the mode, ACLs and supplementary groups.
  Only uid 0 is privileged, and only with its capabilities. Another user with `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE` gets `EACCES` below a
  directory that the user may not search, even from a working directory or a directory descriptor there, unless a bind mount or a chroot leads there.

## Shared files

A mount buffers writes only while no other mount uses the file. Another mount's `open`, `stat`, `truncate` or `utimensat` waits
until that buffer is committed. From then on each write is committed before it returns, which takes about 2 ms, so write shared
files in large blocks. Buffering resumes within 2 s of the other mount's last `close`, or 4 s of its last `stat`.

If the commit takes over 0.5 s, a `stat` or an `open` for reading gets the size and mtime from the buffering mount instead, until that has
been silent for 2 s. A read or an `fsync` waits for the
commit, and fails with `ETIMEDOUT` after 20 s. The `fsync` does so after 2 s if a call such as `chmod` waits for it.

| The buffering mount | These calls go on without the buffer after |
| --- | --- |
| Is paused or cut off, or takes over 1 s to answer | 1 s, or `session_lease_duration` if that is longer |
| Falls silent on a congested link: its recent round trips are over 62 ms above its shortest one | 16 of those round trips, and at most 8 s |
| Answers sooner, but is slow | 16 s for a read, and 8 s for the others |
| Cannot commit, and another mount has changed the content | 5 s, except that a read waits until it fails |

If a call has missed bytes, blocks or growth of the buffer, the writer's next `fsync` or `close` fails with `ETIMEDOUT`, although its writes are stored. If the shard
fails over after that call, so do those of the mount's other buffered files on that shard. After both a failover and the expiry of its session, they fail even without such a call.

A call that can change the file goes on after 2 s of silence (1 s if it changes only attributes), or after 5 s if the commit takes that long. The buffer's commit never replaces later data:

| Meanwhile, other mounts have | The late commit |
| --- | --- |
| Changed none of its bytes | Succeeds |
| Overwritten or truncated some, without any read or `stat` of the file | Succeeds without those bytes |
| Changed some in another way | Fails with `ESTALE` |

A buffered append counts as changed only by a truncation. If another mount has extended the file first, the append lands behind that, and `fsync` or `close` fails with `ETIMEDOUT`. A mapping's dirty page fails with `ESTALE` if any of its bytes has changed.
After 1,024 scattered changes, other mounts' writes wait for the late commits while their mount answers. After 2,048 such changes or 30 s
of silence, the shard may not know the case, and assumes the last.

## Appends

Appends from any mounts never overwrite each other. With `O_APPEND`, the shard chooses the offset. The kernel does not
pass on `RWF_APPEND`, so for each write at the end of the file as the kernel knows it, the mount does this:

| Case | The write |
| --- | --- |
| No other mount has the file open for writing, and the file does end there | Is stored there. Another mount's open for writing or `truncate` waits until it is committed |
| Otherwise, from `write`, `pwritev2` or a similar call | Is an append or a plain write, as `/proc/PID/syscall` shows |
| Otherwise, from io_uring or AIO | The same, as its submission entry shows |
| Otherwise, if that entry is already reused or is ambiguous, or from a caller that the mount may not trace | Is stored there, even if another mount has left a hole there |

In the first and the last case, the write fails with `ESTALE` instead of replacing another mount's data, whether
or not it had the flag. So give a log that several hosts share `O_APPEND`.

Another mount's `truncate` waits until a mount with untraceable writers is ready to lower its kernel's size. If that mount is paused,
or the writer is an ambiguous submission, a write at the former end fails once with `ESTALE` instead of leaving a gap.

The kernel splits a large or vectored append into requests. If the mount cannot see the call's length, it commits them one by one
on a shared file or with `O_SYNC`, and other mounts' changes wait until the call has ended. After 5 s they go on, and the call
returns the count of the bytes that precede them. A `write` at an offset protects the bytes that it has written in the same way,
and after a failover it is short at once if another mount has overwritten its bytes. An untraceable caller's next request may be a new call, so it gets `ESTALE` only if its own bytes have changed too.
A file's only writer answers another mount's first use of it after the running `write`, unless its thread gets no CPU for 1 s.

## Released files

A released file's content is only in the archive. It shows its true size and block count, and the first read restores it:

| Call | Effect |
| --- | --- |
| `open`, `stat`, `write`, `truncate`, and all calls on names | Never waits for a restore, except for the `open` of a caller that the mount may not trace |
| `read`, `pread`, `readv`, `execve`, also with `O_NONBLOCK` | Waits, across failovers and outages |
| A page fault on a mapping | Waits; SIGBUS if the restore fails |
| `sendfile`, `splice`, `copy_file_range`, and a `write` or `send` from a mapping | Waits. In a partly released file it first returns the resident bytes |
| Any other system call whose buffer is a mapping | Starts the restore and fails with `EFAULT` |

A waiting read ends with `EINTR` for SIGINT, SIGTERM or a signal that kills. Other signals, SIGSTOP included, take effect
when it returns. To bound the wait, configure `restore_timeout`.

For the third and fourth rows the mount stops the thread with `ptrace`: `ps` shows it in state `t`, and signals reach it
within 100 ms. The thread gets SIGBUS, `EFAULT` or `EINVAL` at once instead, after which most copy tools use `read`, if

- it runs under a debugger;
- `restore_on_fault` is `false`;
- it makes a call of the fourth row, and is not a 64-bit x86 or ARM program.

Then run `firn hsm restore --wait FILE` first, or set `restore_on_open = true`, which makes an `open` for reading wait. That also avoids a side effect of
`ptrace`: while a main thread is stopped, an ignored signal such as SIGCHLD can interrupt a blocking call of another thread.

### Mounts that refuse restores

On a login node or an indexer, one `grep -r` would restore a whole tree. Mount with `firn mount --no-restore-on-read` or
the fstab option `no_restore_on_read`, or set `restore_on_read = false` in the host's configuration.

| On released data | Result |
| --- | --- |
| `read`, `execve`, `sendfile`, `splice`, `copy_file_range` | `ENOMEDIUM` ("No medium found") at once, even while a restore runs |
| A page fault on a mapping | SIGBUS at once. `mmap` itself succeeds, because FUSE does not tell the mount of it |
| An `open` for reading that would wait for the restore | `ENOMEDIUM` |
| `firn hsm restore` | Restores, so users can stage their data. Open descriptors can then read it |

None of the failures starts a restore. Resident data, writes and calls on names work as on any mount.

## Moved directories

The kernel answers `getcwd` without asking the file system. So after another host has moved a working directory, an open
directory or one of their ancestors, it briefly shows the old path. Names inside the directory are always right, and a
path with `..` waits until the directory has followed.

- Opening or entering the new path updates the old users too. If renames keep the kernel's locks busy for over 1 s, only
  one of the two users follows later moves, and their locks on that directory do not exclude each other.
- A directory that only an `O_PATH` descriptor refers to follows at the next path that starts there.
- If a directory cannot follow within 1 s, a path through it that has `..` fails with `ESTALE`.
- Bind mounts and chroots keep their root, and the mounts inside a moved directory move with it. A call on their old path is
  restarted for that, with `ptrace`. They are detached if the mount point itself is renamed, or if the old path is first used by
  `execve`, by io_uring, or by a process that the mount may not trace.
- Until a directory has followed, moving its former ancestor into it can fail with `EINVAL`, if the mount may not read
  the caller's `/proc/PID/mem`, or lacks `CAP_SYS_ADMIN` and a directory on the paths has the target's name.

## Busy files

The kernel locks a file for a whole `write` or `fsync`, which can take minutes on a slow link. Calls on its name still
return within 30 s:

| Call | Effect |
| --- | --- |
| `unlink`, `rename` | Goes on without the lock after 0.2 s, or a `rename` after 6 s. As after another mount's rename, `/proc/PID/fd` then shows the old name as deleted, and `inotify` reports the change only for the directory |
| `link`, `chmod`, `truncate`, `open` with `O_TRUNC`, and other changes | Waits. After 13 s, queued writes are restarted behind it, which their callers do not notice. A running write of over 1 MiB returns a short count, and so does a queued one that the mount may not trace, so repeat `write` for the rest. Appends stay whole. Calls that still wait for the cluster fail after 16 s if they make no progress or a mapping keeps the file's pages dirty, and after 21 s in any case |

## Calls that can take a second

These wait for a kernel's cached name to expire:

- Renaming or removing a directory, while another mount that has it cached waits in a call in the same parent. Before
  Linux 6.2, whenever another mount has used the directory in the last second.
- With `root_squash`, a `chmod` that removes search permission from a directory whose subdirectories have just been used, up to 1.1 s.

Removing a file that another mount is just walking over, as `du` does, can take 150 ms. Opening a file, or a `stat` or change of
its attributes, can take up to 10 s if its only writer is on another mount that is slow or has much to commit.

## Uncached descriptors

Reads, writes and mappings use the kernel's page cache, except through a descriptor that writes with `O_APPEND`, or that
can read and was opened while the file was released.

Some kernels after 6.1 do not advance such a descriptor's position for io_uring. The mount tests the kernel at its start, and assumes
the defect without `CAP_SYS_ADMIN`. If the kernel has it, io_uring can only append through such a descriptor, and its other requests fail with `EINVAL`.
A process that has a ring then waits for a restore in its `open`, so that it gets a cached descriptor.

An uncached read, which includes one with `O_DIRECT`, may have a shared mapping of a Firn file as its buffer. The mount then stores the data
through that mapping. If it cannot find the buffer, and the process has any such mapping that is writable, the read fails with `EFAULT`. That
applies to io_uring, 32-bit programs and callers that the mount may not trace. The mount does not learn of an `O_DIRECT` read from another
file system, or from a Firn mount with another `/dev/fuse`. Do not give such a read a Firn mapping as its buffer, because a concurrent call on the mapped file can discard its data.

## Mounts that may not trace

The mount reads its callers' system calls from `/proc`. That needs `CAP_SYS_PTRACE` and a `kernel.yama.ptrace_scope` below 3, or
scope 0 for a mount without root. Otherwise it logs a warning at its start, and each caller that it may not trace notices this:

| What | Effect |
| --- | --- |
| Released files | An `open` for reading waits for the restore, even with `O_TRUNC`. If the file is released again because the mount was cut off for over 30 s, `read` fails with `EINVAL` until the next restore has ended. |
| Writes | `RWF_APPEND` is not recognized, so a write at the end of a file fails with `ESTALE` instead of replacing another mount's data. To let `echo >file` succeed, another mount's open for writing waits until the caller has closed the file, for up to 0.5 s after its open. |
| File positions | The position after an `O_APPEND` write omits other mounts' records. |
| Races with other mounts | A call on a file or directory that another mount has just truncated, replaced or moved can fail with `ESTALE`, `ENOENT`, `EINVAL` or `ENOTEMPTY`. |
| Permissions | `access` and `chdir` ignore `root_squash`, and `access` misses another mount's change during a long write. Opens and changes are refused. |
| Locks | `F_GETLK` by the owner of another lock takes 200 ms to report another mount's lock. |
| A paused mount | While it delays a change in a directory, paths through that directory wait too, until its session lease ends. This also applies if the mount lacks `CAP_SYS_ADMIN`. |

## Limits

POSIX features lists the differences from a local disk and what Firn does not implement.

- A name has at most 255 bytes, and a file at most 1 PiB.
- A mount that is slow, paused or cut off during another mount's `chown` learns of it late. Until then, or until a `stat`, its kernel checks
  `fchmod`, `fchown`, `futimens` and `setfacl` on an earlier descriptor against the former owner and group.
- Mappings, `sendfile`, `splice`, `copy_file_range` and `FIONREAD` can show the old bytes or size for a moment after another mount's write has returned, if their own mount is slow, needs over
  5 s to write back the changed pages, or has a change of the file that is itself waiting for other mounts. `FIONREAD` shows a truncation only after its own mount's running `write`. A store of such an old byte's value is not written.
- A cached read that gets no CPU at one point inside the kernel, while the file grows on another mount, can return zeros for the
  new bytes of the former last page. The kernel sends no request there.
- While another mount writes to the file too, the position after an `O_APPEND` write includes that mount's records only as
  of the last check. The mount checks at the first write after `open` or `fsync`, and once a second.
- If a mount is cut off for over 30 s during a commit, the commit is applied once or not at all. Unless the file is
  still unchanged, the descriptor then reports `ETIMEDOUT`, and later buffered writes are discarded.
- If a calling thread gets no CPU for over 50 ms after its reply, the kernel can keep the attributes of an inode that is new to it, or whose
  lease has ended, for up to 1 s after another mount's change. A name that has a mount below it can stay for some milliseconds after that thread has run.
- After its machine resumes from suspension, the kernel can use cached names and attributes for up to 1 s, because its timeouts do not count that time.
- The package carries libfuse 3.17 or later. With an older one, lookups in one directory run one at a time, and a
  failover takes up to 1 s longer.

## File locks

`flock`, `fcntl` and open file description locks are advisory and hold across all mounts. `flock` locks and `fcntl`
locks do not exclude each other, as on a local disk. Locks on directories hold only within a mount.

| Event | Effect |
| --- | --- |
| Taking a lock | Reads then see every write that another holder made before its unlock, also through `mmap`. |
| Releasing or converting a lock | First commits the mount's buffered writes and dirty mapped pages of that file. If any were discarded under an exclusive lock, the call takes effect but returns their error. |
| Waiting | Holds no thread and no kernel lock, and ends at any signal. |
| An outage of the data nodes | A request first commits the file's buffered writes. One that does not wait fails with `ETIMEDOUT` if they are not stored after 20 s. |
| Failover, pause or restart of the metadata servers | None: locks are in the shard's log. A request waits for the shard, and meanwhile ends only at SIGINT, SIGTERM or a signal that kills. A handled signal ends an unlock or a non-blocking request only after 2 s. |
| The holder exits or is killed | Its locks end at once. |
| The holder's mount dies or is cut off | Its locks end after 30 s. If that mount returns, it discards the file's uncommitted writes, and I/O, locks, truncations and other changes of the file fail with `EIO` until the former holders have closed it. |

Taking and releasing a lock cost one log entry each. A file that nobody locks costs nothing.

- The kernel reports the last `close` only after it has returned, and after the descriptor's read-ahead. So a request that does
  not wait takes up to 200 ms to fail, and `F_GETLK` as long to report a conflict. If the holder has closed a descriptor, it also waits for that one's reads, up to 1 s after them, and for the
  unlock to reach the shard, for at most 10 s each. `F_GETLK` by the owner of another lock waits the 200 ms only for an open file
  description lock.
- A range relative to `SEEK_END` uses the file's current size. If the mount may not read the caller's memory, it uses the size of that mount's last `stat`, `lseek` or write.
- A request that fails with `EINTR` leaves the locks as they were. An unlock or a downgrade that is already on its way succeeds instead.
- There is no deadlock detection (`EDEADLK`). `F_GETLK` gives pid 0 for a holder on another mount.
- An owner can lock 4,096 separate ranges of a file, and a mount 65,536 on each shard. More give `ENOLCK`.

### Mapped files

**An SQLite database in WAL mode serves one mount at a time.** Connections on other mounts fail with `database is locked` or
`locking protocol` until all of that mount's have closed. The default journal mode works from all mounts.

The reason applies to any program that combines a shared writable mapping with `fcntl` locks on parts of the file. A mapping
shows its stores to other mounts only once they are written back. So that mount's byte-range locks exclude
those of all other mounts, on any part, until its last close of the file. Those wait, or fail with `EAGAIN`. A process that
already holds a lock on the file gets `ENOLCK` instead, because it could deadlock. `F_GETLK` reports such a lock as
exclusive. Locks on the whole file work as usual. If that mount dies, it may have written back only some pages. The exclusion then lasts, on all
mounts, until the processes that held byte-range locks beside it have released them.

The kernel does not report `mmap` itself, so locks that were taken before the mapping was first used do not exclude each
other in this way. While another mount has the file open for writing, a mount writes back only the bytes that changed, and keeps those
of other mounts in the same page. That takes up to about 48 MiB of memory for each file that is open with `O_RDWR`, and limits its cached
pages to about 16 MiB. Many scattered stores are slow while another mount keeps writing to the same pages.

## Times and privilege bits

`mtime` and `ctime` are those of the last `write`, by the writer's clock, and do not change when the data is committed.
The shard keeps them later than those of earlier writes, and at most 1 s ahead of its own clock. Other changes take the
shard's time, unless that would lower the file's `ctime`.

`atime` follows the rule of `relatime`: a use updates it if it is not later than the `mtime` or `ctime`, or is a day old.
While the `mtime` is in the future, that happens at most once a second.

| Case | Behaviour |
| --- | --- |
| An open for reading or execution | Counts as a use even if no read follows, because the kernel serves cached pages without a request. It counts on an `ro` mount too. |
| A read through an earlier descriptor | Counts, and `stat` shows it a moment later. A new mapping of cached pages does not, nor a cached read through an `O_RDWR` descriptor. |
| `O_NOATIME`, or a mount with `noatime` | Nothing counts. Use these for backups and indexers. |
| Archives, releases, `firn hsm restore`; directories and symbolic links | The `atime` stays. |
| Other mounts | They show the new time a moment later; no call waits for them. A failover can lose the updates of its last milliseconds. |

A write, truncation or `fallocate` by any user but root removes the setuid bit. It removes the setgid bit too, unless the
user belongs to the file's group and that group may not execute the file. A `chown` removes both in the same way, even if it names no owner.

## Extended attributes and ACLs

| Namespace | Support |
| --- | --- |
| `user.*` | On files and directories, under their read and write permissions |
| `trusted.*` | For root |
| `system.posix_acl_access`, `system.posix_acl_default` | As on Linux's local file systems, with up to 128 entries. A default ACL replaces the umask. |
| `security.*` and others | `EOPNOTSUPP`. The mount is `nosuid`, so file capabilities would have no effect. |

An inode holds up to 128 attributes of 96 KiB together; more give `ENOSPC`. They stay on the metadata servers when a file
is released, and are not part of its archive copy. Changing them neither restores a file nor makes it dirty.

ACLs and the absence of other attributes are cached with the mode, so `ls -l` sends no request to a shard beyond those
of `stat`. Sticky and setgid directories behave as on a local disk.

## Sparse files

| Feature | Behaviour |
| --- | --- |
| `SEEK_DATA`, `SEEK_HOLE`, `st_blocks` | Exact to the byte, for committed writes. For `SEEK_DATA` a released range is all data. Its holes do not count in `st_blocks`, which is at least 1. |
| Archive | Omits holes, and a restore brings them back. Holes of under 4 KiB in all are stored as zeros. So are those of a file with over 262,144 data ranges; if over 15/16 of such a file is holes, its archive fails with `EFBIG`. |
| `fallocate` | Extends the size, and fails with `ENOSPC` if the length exceeds the free space. It reserves nothing. |
| `FALLOC_FL_PUNCH_HOLE`, `FALLOC_FL_ZERO_RANGE` | Make a hole, also in a released file, without restoring it. |

## Root squash

A mount whose configuration has `root_squash = true` treats uid 0 as uid and gid 65534 without
supplementary groups, also in `firn` commands. Leave it off on an administrator's host. It guards against accidents, not
against whoever can read the mount's key.

The kernel knows nothing of this option, so such a mount lets it cache only the attributes that restrict nobody. Each component
of a path and each cached read then costs a request. For uid 0:

- On a FIFO or socket, `O_PATH`, `openat2`, io_uring and 32-bit programs need ownership, or both read and write permission.
  So does every call, even `stat`, if the mount may not trace the caller.
- `access` and `chdir` ignore the option for such a caller. Without `CAP_SYS_ADMIN`, `access` on a directory checks only `X_OK`.
