# The order of waits

2027-01-10.

## Problem

No wait may be part of a cycle, and each fix of the mount or of shared files has added waits. `docs/design/locking.md` gives each waiter a rank, and argues by kinds of wait.
This file lists the individual waits of 0.4.0 with their timeouts, from which that argument was made. The code has the current values.

## Options

| Option | Verdict |
| --- | --- |
| Ranks alone | Not enough. The kernel holds its locks while it waits for the mount, and the mount's notifications take the same locks. `recorded-waits.md` has one such cycle, which split appends |
| Ranks, and a timeout on each wait for the same or a lower rank | Chosen. The waiter then goes on, is restarted, or fails and releases its locks |

## The waits

- **Nothing in Firn waits for rank 1, and only rank 1 waits for a mover.** A blocked reader holds no lock of an inode or a page, because a
  released file is opened for direct I/O. A page fill never waits; see the mount. On a writable descriptor the reader is stopped outside
  the kernel, so that it does not hold the position's lock either.
- **A write to a full tier** repeats its commit while the policy frees space. It waits for a timer of 8 s, not
  for a mover, and then fails with `ENOSPC`. Freeing space needs no kernel lock and no call's end.
- **The reply to a mover's claim of archives** waits up to 2 s while the coordinator reads, for the copies' headers, the modes of
  the files' directories and any missing name. Those reads wait for no lock, intent or lease, and the claim succeeds without them.
- **A request to archive a clean, resident file** waits up to 1 s for the archive nodes to confirm its copies, and then goes on without them.
- **An open, a `stat` or a change of a file** waits for another mount's commit: a read or an `fsync` until its deadline, a change up
  to 5 s, and a lookup up to 20 ms. That mount's client starts the commit by itself. Only one session can be in that position, so no commit waits
  in a cycle. A file that may be mapped first has its dirty pages written, for up to 5 s. A new leader gives such a mount 2 s to attach.
- **An open for writing, a `truncate` or an `execve`** waits up to 5 s while the shard asks other mounts whether they still execute or write the file. They answer from memory.
- **A change of a file's content** waits until the mounts that have it open for reading have dropped its pages and raised its size. They
  acknowledge after at most 50 ms, or 0.4 s if the file may be mapped for writing, and a silent one is given 0.5 s, once. A writeback or a page fill that
  needs the change to be visible can delay the drop. The mount then says so, and only the reply waits for it, until 5 s after the request was first sent.
  The reply does not wait for a mount whose own change of the file is waiting for other mounts, so there is no cycle.
- **A change of a file's content** also waits, within the same 5 s, for the end of another mount's split write
  to those bytes. A write's later part waits only for a write that is ahead of it in the file, and an append's for none.
- **A truncation** waits within those 5 s until each mount with untraceable writers holds the file's kernel lock. That mount then waits up
  to 5 s for the truncation. A mount that is truncating the file itself is not awaited.
- **An `open` with `O_TRUNC`** that has lost the race to create its file waits up to 5 s for the file's running writebacks, and `fallocate` up to 10 s. Later ones wait for them.
- **The reply to a change that removes over 4,096 extents** and keeps as many waits up to 2 s for the log entries that count them.
- **A recalled mount** first waits for the end of a `write` that it has partly received, for up to 1 s after each request. A read waits 8 s at most for a
  writer that counts as slow.
- **An unlock** for a closed file waits up to 100 ms, after that file's reads, for the kernel to report the last close.
- **A flush** waits for the last request of an append that is running, until a probe of the inode's lock shows its end. Page fills and writebacks,
  for which that append may be waiting, do not. If its length is unknown they do, and a timer of 2 s commits its parts.
- **A `close`** holds no kernel lock. It waits 20 s, or for about 60 s while its uploads succeed, and within that at least 5 s after the last of them.
- **A write** waits up to 10 s for buffer space, or 20 s while uploads succeed, which other files' commits free without a kernel lock. A later request of an
  append waits only for uploads, and then goes on.
- **Within rank 3** the kernel orders its own locks, and uploads and commits need none of them. The mount's notifications
  and its own system calls take those locks too, so a request that waits for one can go against that order. Each such wait is a try-lock: it
  gives up, and its request releases what it holds.

  | Request, and what it holds | Tries | Gives up after | Then |
  | --- | --- | --- | --- |
  | A page fill, its pages | The file's lock, to lower the kernel's size | 20 ms; 1 s if its caller cannot be restarted | It fails, and the read is repeated |
  | An `lseek`, the file | A thread for the call that lowers the kernel's size. These calls have a pool of their own | 1 s | It is restarted |
  | A removal's lookup, directories | A probe of the file's lock | 0.2 or 6 s | It gets a placeholder |
  | A lookup or a change of attributes, a directory or the file | Dropping pages | 1 s | The kernel does not get the new size |
  | A write, the file and its last page | Dropping pages | 2 ms to 1 s | They are dropped after the reply |
  | An `open`, `stat` or cached read, nothing | The file's lock; dropping pages | 0.1 s; 5 s | `stat` goes on, and the others give `ETIMEDOUT` if pages are stale |
  | A direct write, `lseek` or `fallocate`, the file | Writing back dirty pages | 2.5 or 5 s | A change of the content fails, and `lseek` goes on |
  | `utimensat` or a `chmod` to a setuid or setgid mode, the file | The same | 10 s, with its request to the shard | It fails with `EAGAIN` |
  | An uncached read into a shared mapping, nothing | The caller's address space; filling the mapping's pages | The timeouts of those fills | It fails with `EFAULT` |
  | A `stat` beside a truncation on its mount, nothing | The file's lock | 2.6 s | It goes on |
  | An untraceable write, the file | A lookup by the mount's own thread, to read the kernel's size | 1 s | The size counts as unknown |
  | A failed or restarted write, the file | Dropping its pages | 0.1 s | They are dropped after the reply |
  | A lookup of a moved directory's old name, its parent | The move of its dentry | 20 ms | The call is restarted |
  | Any, its locks | A read of the caller's memory or a `ptrace` stop, which a page fault can delay | 1 or 2 s | The caller counts as unknown |

  A path through a moved directory
  waits for a path walk by the mount's own thread, for at most 1 s and without a lock. A reply with
  changed permissions waits for such a thread too, for at most 1 s.
- **A writeback with many scattered changes** waits up to 20 s for the previous one of its file, which waits for no kernel lock.
- **A `chown`** waits up to 1 s for other mounts' kernels, whose reads do not wait for it.
- **Calls after a cold start** wait up to 7 s for other mounts' reports. A call on names or attributes, or an `open`, then has up to 15 s instead of 10.
- **A restore or `accept-history`** is of rank 1: the command itself asks the data nodes. Each halted shard waits for the archive nodes, for 5 s
  a request. No call waits for a halted shard, and those nodes answer without it.
- **The move of a tree to a project** waits, until its request's deadline, while a backup has yet to take the shard's snapshot. A `link` or
  `rename` that its projects would refuse first completes that move for its own directories, within its deadline.
- **Within rank 5** a transaction that waits on shard *s* holds intents only on shards below *s*, so a chain of waiting
  transactions climbs through the shards and ends. Two kinds of intent are taken out of order: that on a new
  directory's or undeleted inode, which no one can name until its transaction has been decided, and those of a one-round commit,
  which gives up instead of waiting.
- **A split** waits for its first intent while it holds none. It then waits only for rank 6 and 7, because the intents that create
  its partitions give up instead of waiting. A change, removal or exact reading of a split directory is an ordinary transaction over
  ascending shards. The report of its new owner follows the decision, and holds nothing. Other reads of several partitions hold nothing either.
- **Rank 6 does not wait for rank 3**, although dropping a name from the kernel's cache needs the directory lock that a
  system call may hold. The kernel caches a name for a bounded time, and the mount acknowledges when the invalidation
  returns or that time is over, whichever comes first. It also waits up to 100 ms for a thread that has not run since
  it got a reply with that name, and then unhashes the dentry. If that would detach a mount, it waits 1 s instead. While the directory's lock
  delays the unhashing, paths through the directory wait, until 1 s after that thread has run. They give `EAGAIN` after 10 s.

## Calls behind a busy file

`lock-queues.md` has the alternatives and the measurements.

**A removal bypasses a busy file's lock.** If the file's lock is not free within 0.2 s, or 6 s for a `rename`, its lookup gets a
placeholder: another kernel inode for the same file. The writers go on undisturbed. A removal that may have queued for 2 s gets it at once.

The reply to a `link` of a file with cached pages is a placeholder too, because the kernel would otherwise write those pages back with the directory locked.

**Any other waiter starts a budget,** which all holders of that file's locks share: writes, `fsync`, `lseek`, page fills, writebacks and changes of
attributes. So does a removal that uses a cached name or names a mount point. Waiters in one directory share one budget.

| The call has waited | The holders |
| --- | --- |
| 1 to 3 s | The throttle delays no write |
| 13 s | A queued `write` is restarted, and so goes to the end of the queue. A large one that has begun, or that cannot be restarted, returns a short count. An append is never split: it is buffered beyond the limit. A write to a full tier gives `ENOSPC` at once |
| 16 s, or 21 s while their requests succeed and no mapping has dirty pages | What still waits for the cluster gives `ETIMEDOUT` or `EAGAIN`, and a page fill after 1 s. The waiter's own request then has until 25 s, or 3 s |
| 2 s after that | All that are still in front of it fail without a wait, page fills too |

The mount looks for waiters only once a request on the file, or its probe, has waited for 1 s. It reads the state and the system call of the threads of
those processes that have looked up the file in the last minute, or have made its last request. It also finds a `link` by the lookup of its new name. Any other process's call on a
descriptor or a cached name sends no request, so while a file stays stalled the mount reads the state of all threads every 5 s.

| Without such a waiter | Limit |
| --- | --- |
| Writes and `fsync` calls that succeed | None. The throttle delays no write that may have queued for 5 s |
| Those behind one that has failed | They fail at once if they have queued for 9 s |
| The writebacks that follow a change of the size | 20 s together in an outage, if they fit into the write buffer |
| The `GETATTR` and the first page fill of one `read` | 25 s together |
| The readers of a page whose fill has timed out | 4 s together |
| The queue of a directory that waits for a busy file | `EAGAIN` after 25 s |
| The queue of renames, each of which waits for other directories | All requests on the mount share its 17 s. After 18 s, all queues fail as above, and a lookup gets 0.25 s |
| The components of one path | `EAGAIN` after 17 s together. That time also counts for the locks that the call waits for next |
