# The page cache

## Problem

Cached reads had returned zeros and cached writes had stored them (`audit.md`, findings 16 and 26), so every descriptor
bypassed the page cache. That left the fault in mappings and `sendfile`, and caused others:

| Symptom | Frequency |
| --- | --- |
| `sendfile` and `copy_file_range` copy 50,000 of 100,000 bytes after another mount's close | Always, with an idle descriptor open |
| SIGBUS within the size that `fstat` returned | 52 of 487 mappings of a growing file |
| Old content after a mapping's process has exited | 171 of 200 opens |
| io_uring writes at offset -1 overwrite each other; no `MAP_SHARED` before Linux 6.6 | Always |

Two functions of the kernel explain the zeros and the sizes. `fuse_change_attributes` sets `i_size` under a lock, and then
calls `truncate_pagecache` without it, even if the file has grown. That call waits for the page and zeroes it from a size
that may be outdated by then. And every invalidation raises `attr_version`, after which the kernel ignores the size in the
replies to all earlier requests. The mount dropped the last page before such a reply, so its own fix discarded the size.

## Raising the size

| Option | Outcome |
| --- | --- |
| In the reply | The two faults above |
| `FUSE_NOTIFY_STORE` of the real last byte | A `stat` would read from a data node, a released file has no such byte, and the store can overwrite a mapping's newer one |
| A store of no bytes | `fuse_write_update_attr` ignores it |
| A store of one byte from a null buffer (chosen) | The kernel raises the size first, and the copy then fails with `EFAULT`. No page changes |

That order is not a documented interface. It holds on 6.1 and 7.3, and `test_open_sees_growth_despite_an_idle_descriptor` fails
on a kernel that changes it. The mount keeps bounds on the kernel's size for open files and for 65,536 closed ones with pages.
Any other `stat` costs two table lookups. The first open of a file stores its size in any case, without leaving the event loop.

## Lowering the size

No notification lowers it. A reply does, with the late zeroing, and so does a short read, without it.

- While a cached read or write may run, the mount makes the kernel discard replies with a smaller size. The exceptions hold
  the inode's lock: `SETATTR`, `LINK` and the `GETATTR` of `lseek`. This is what makes cached writes safe. In its own
  PID namespace the mount cannot tell `lseek` from `read`. Failing both made the descriptor useless, so there it passes the
  size on, and for a second fails the writes that have a zero where the kernel would have put one.
- The size is not raised until each reply that could lower it has been processed. The thread's next request shows that, or
  else its state in `/proc`.
- A short read is discarded like any reply, and its padding then shows as data. The first version missed that, and a test
  that truncates and extends from another mount failed at once.

The rows are steps, each on top of the last. One mount rewrites a file 100 to 180 times a second, while three or four
processes read it on another, at a load average of 55 to 90.

| Short reads below the kernel's size | Zeros | `ESTALE` | Reads |
| --- | --- | --- | --- |
| Fail a read-ahead, so that single pages follow; fail those soon after an invalidation | 7 | 48 | 7,563 |
| Count accepted replies like invalidations; restart the failed call (`page-faults.md`) | 5 | 0 | 5,791 |
| Never let two short reads with different ends be in flight | 0 | 0 | 24,648 |

A wrong guess cost the second row: a read beyond an end already reported seemed harmless, but the kernel may process it
first and then discard the other. Three more causes were found later, with the mount stopped in short cycles, and on Linux 6.1
under emulation, where every thread wakes late:

| Cause | Change |
| --- | --- |
| A request that arrived 10 ms after an event counted as newer than it. After a stall of the mount it is not | Only the repeat of a failed fill is accepted. The failed one kept the page locked, so the repeat is newer whatever has stalled |
| A late read-ahead counted as proof that its thread had processed a later reply | Only a single page that was requested after the reply counts. This was my first guess for the zeros on 6.1. The trace showed the next row instead, so only a unit test shows this one |
| `read` fills the empty pages of a failed read-ahead even beyond the size. It holds the padded page meanwhile, and afterwards copies it up to the size at that time | The size is raised only when the pages have been dropped and such threads have moved on |

The first change needs the empty page dropped before a restarted `read` gets its size, and the third a bound on the wait of a
failing fill (`audit.md`, findings E and F). Zeros during a truncation on the reader's own mount are still open (finding G).
Two other windows remain, both within the kernel and without a request that could be refused: a thread that processes a reply with
attributes over 10 ms late, exactly during another's short read, and a reader that is preempted between taking the padded page
and reading the size. Neither has been seen. A read that races a truncation on a local disk can get zeros too.

## Writers

| Option | Outcome |
| --- | --- |
| Direct handles, as before | Every rewritten offset needs an inspection of the caller (`io-uring.md`), and SQLite's WAL mode needs Linux 6.6 |
| Cached handles (chosen) | One more copy, and a second request for a write that starts within an uncached page |

`O_APPEND` keeps direct handles, because the shard chooses the offset. Linux 6.1 does not write back a dirty page before a
direct write, and later overwrote that write with it, so the mount has the range written back first.

A writeback of a mapping is committed before its reply, since no `FLUSH` need follow. Before Linux 6.16 the kernel copies
the page and does not wait for that reply at `munmap`, so there the commit can follow the exit of the process. On 6.1
under emulation, 3 of 15 opens on another mount came first, and all saw the data within 0.07 s. Nothing is lost, and `munmap`
has no request to delay or fail. Making the other mount's `open` wait would need a call from the shard to every mount with a
writable mapping, so that was not built.

## Appends

The kernel turns `RWF_APPEND` into a write at its own size, with no flag, and derives the position after `O_APPEND` from that
size too.

| Option | Outcome |
| --- | --- |
| Send the new size with each revocation | Not built. An idle writer has no lease, and a file that keeps changing gets none |
| Inspect the caller of each write at the end of a file | Exact, but that is every sequential write |
| Ask the shard after `open`, after `fsync` and once a second, and inspect the caller only if the size differs (chosen) | One round trip at those times. `RWF_APPEND` becomes a real append from then on, and an `O_APPEND` write is restarted once the size has been raised |

With that alone, two mounts whose first `RWF_APPEND` writes overlapped in time overwrote each other in every try: the first
record was still buffered, so the sizes were equal. Nothing in the request differs from `pwrite`.

| Option | Outcome |
| --- | --- |
| Refuse every commit at an end that another mount has passed | Two hosts that run `echo >file`, or ranks that all write the same header, would get errors |
| A write lease that a second open recalls | An acknowledgement would wait for a commit, which the lock order forbids |
| Also inspect the caller if another session has the file open (chosen) | The later opener always appends. A writer reads `/proc` after its open, after each `fsync` and once a second, while it extends a file that is open elsewhere |
| The inode records where appends ended, and an uninspected write at the end carries a limit for that (chosen) | The earlier opener, which was alone when it wrote, gets `ESTALE` at the commit. With `O_TRUNC` or `O_EXCL` only flagged appends count, so that `program >log` survives `echo >>log` |

That left an unnoticed flag against data that the shard did not know as an append. `append-flag.md` has the design that
replaced the last two rows.

## Cost

One process, direct handles against cached ones, alternately, three runs each at a load average of 100 to 230. The builds
differ in other ways too, so only the large differences count.

| MiB/s | Direct | Cached |
| --- | --- | --- |
| Write, 1 MiB blocks | 274-375 | 239-272 |
| Write, 4 KiB | 112-146 | 108-125 |
| First read, 1 MiB | 624-802 | 573-589 |
| Repeated read, 1 MiB | 787-936 | 2,016-3,813 |
| First read, 4 KiB | 79-245 | 393-441 |
| Repeated read, 4 KiB | 169-216 | 1,614-2,560 |
| First read of 3 kB files, a second | 1,982-2,996 | 980-1,456 |

A small file needs no more requests than before, and one notification. Its median time in three more runs each was 297 to
440 us direct and 363 to 457 us cached, so that cost is not settled.
