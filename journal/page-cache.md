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
For every other regular file that the kernel knows, it keeps only an upper bound. The first open of a file stores its size in any case, without leaving the event loop.

## Lowering the size

No notification lowers it. A reply with attributes does, with the late zeroing, and so does a short read. The kernel ignores
the size in a short read, a lookup or a `GETATTR` if `attr_version` has risen since the request, or while `FUSE_I_SIZE_UNSTABLE` is
set. It keeps the padding of the short read in any case, which then shows as data.

### First design: predict when a short read counts

The mount failed short reads below the kernel's size, and accepted one when it expected the kernel to apply it. The rows are
steps. One mount rewrote a file 100 to 180 times a second, while three or four processes read it on another.

| Step | Zeros | `ESTALE` | Reads |
| --- | --- | --- | --- |
| Fail a read-ahead, so that single pages follow; fail those within 10 ms of an invalidation | 7 | 48 | 7,563 |
| Count accepted replies like invalidations; restart the failed call (`page-faults.md`) | 5 | 0 | 5,791 |
| Never let two short reads with different ends be in flight | 0 | 0 | 24,648 |

Each longer audit then needed another guard (`audit.md`, findings C, E, F and G), and the last one could not be complete: a
`truncate` sets the flag before it sends its request. A stress with six readers beside `truncate`, `fallocate`, `chmod`, `lseek`
and appends on their own mount got zeros in 10 of about 4,900 reads, and stalls of 5 s. Reading the code for the second design
showed three more holes. An `open` took the shard's size for the kernel's, although the lookup may have carried a larger one. A
`SETATTR` counted as applied once its reply was sent. And `fallocate` raised the size unnoticed.

### Second design: observe the size

A fill that ends below the upper bound of the kernel's size is never answered. That bound falls only on evidence.

| Way to lower the size | Outcome |
| --- | --- |
| Direct handles while it may be too large | Not built. Descriptors that are already open keep their mode, and mappings have no other |
| A new inode for each `open` of a shortened file | Not built. The same, and two inodes of one file would have separate locks and mappings |
| The mount calls `lseek` or `stat` | Not built. The kernel may discard the reply, and every concurrent `stat` causes that |
| The mount calls `utimensat` (chosen) | The kernel always applies the reply to a `SETATTR`, and holds the inode's lock, so no write is zeroed |

The call (`ResizeCall`) reaches the inode by a name of 256 bytes in the root, which no file can have. `open_by_handle_at` would
avoid the root's lock, but needs `CAP_DAC_READ_SEARCH`. On a read-only mount it falls back to `statx`, since there is no writer.

The fill waits with its page locked, and the `SETATTR` cannot return without that page. But the kernel sets the size first, and
`statx` with `AT_STATX_DONT_SYNC` reads it without a request or a lock. A second thread polls that, and the fill is then
answered, so most readers see no error and need no tracing. If the holder of the inode's lock needs the page, the fill fails after
20 ms and its call is restarted. A caller that cannot be traced gets `ESTALE` after at most 1 s.

- The kernel zeroes the page at the new size while a reader that has seen the old size may be copying from it. So the mount
  drops that page first, which leaves the reader its content, and holds back fills of it until the size has been observed.
- While a file is open, no lookup or `GETATTR` lowers its size. `lseek` holds the lock that the call needs, so it is restarted. My
  first version still passed the size to callers that the mount cannot see, and the stress got zeros once in 340 reads there.
- The size is not raised until each reply that could lower it has been processed. The thread's next request shows that, or
  a request of the next holder of the inode's lock, or else its state in `/proc`. Without the second of these, a thread that
  waited for the lock in its next call looked busy, which caused the stalls of 5 s.
- `read` fills the empty pages of a failed read-ahead even beyond the size, and holds the padded page meanwhile. So the size is
  raised only when the pages have been dropped and such threads have moved on.

The settling delay of 10 ms, the lists of failed fills, the predicted size, the count of running truncations and the check of
writes for zeroed bytes are gone. The remaining timeouts choose between waiting and failing, with three exceptions below.

The same stress, for 45 s with a running mount and 45 s with one that is stopped for 20 of every 25 ms, at a load average of 40 to 100:

| Callers | Reads | Zeros | `ESTALE` | Other errors |
| --- | --- | --- | --- | --- |
| Visible | 33,660 | 0 | 0 | 0 |
| Not visible | 27,999 | 0 | 512 | 0 |

`strace` counted the calls for 100 files of 3 kB: none for a first or repeated read, a rewrite, or a `truncate` and read by one
thread, and one each for the first `open` after another mount's `truncate`. That open and read took a median of 2.7 to 6.9 ms, against
0.3 to 0.9 ms before, in three alternating runs at a load average of about 70. The times of the other reads differed more between runs
than between the builds.

### What remains

`filemap_read` takes a page and then reads the size, with no lock and no request. A reader that gets no CPU between the two, while
the file grows and the mount drops that page and raises the size, copies the old padding. A store of the new bytes would not help,
because the kernel raises the size before it copies them. This has not been seen.

Three waits still go on after a timeout, and could then let a reader meet the late zeroing: the drop of the last page after 1 s, or
after 50 ms in a `truncate` if the page may be dirty, and the wait of 100 ms for a caller that the mount cannot see, before it raises
the size. Lookups of a closed file are not followed either, so one whose thread stalls within `fuse_change_attributes` across another
thread's `open` and read can do the same.

On Linux 6.1 under emulation, the 19 tests of truncation and of cached reads passed in one run.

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

## SIGBUS in SQLite, for hidden callers

SQLite truncates its `-shm` file to 3 bytes, extends it with writes and maps it. In a mount with its own PID namespace, 6 of 416 rounds
of four writers and a reader ended in SIGBUS, and none of 226 with visible callers. No later request confirmed a hidden caller's truncation, so
the first page fault waited for a resize, whose invalidation waited for the fault's page. The fill gives way after 20 ms, and the kernel tries three times.

A write holds the inode's lock, so it proves that the `SETATTR` has been processed, whichever thread sends it. That now confirms the truncation. None of 578 rounds failed afterwards.
