# A hidden caller's page fault failed during a long restore

**Found by** a model's test of the fix in `waits-for-restore.md`, which had caused it.

**How it showed.** If a restore took over 5 s, a caller outside the mount's PID namespace got SIGBUS from a page fault, `EINTR` from `sendfile` and
`EINVAL` from `copy_file_range`.

**Cause.** Its `open` no longer waited for the whole restore. A page fill holds a page's lock, so it failed at once, and the mount cannot stop a thread that it
cannot see.

**Fix.** The fill waits, for as long as only readers can be waiting for its page (`DeferredFills`).

| Who else needs the page | Now |
| --- | --- |
| A `stat` or lookup whose reply has a new mtime | The kernel is made to discard these replies |
| Another hidden `open` | The mount drops the pages before the reply, instead of the kernel after it |
| The mount's invalidations | They omit the page, which has no data yet |
| A `link` | It gets a placeholder; see `kernel-drops-dirty-pages.md` |
| A `stat`, lookup, `open` or `chmod` after another mount's truncation | It leaves the kernel's size as it is. A model's test of the fix found SIGBUS in this case and the previous one |
| A write or a truncation on this mount | It holds the inode's lock without a request. A probe shows that within 4 s, and the fill fails |
| A `write` from the mapping, with its own file locked | The same: all files that are open for writing are probed |
| Any other `open` that drops pages, a direct-I/O handle, or a size that grows within the page | The fill fails |

| Option | Outcome |
| --- | --- |
| Fail the `open` with `EAGAIN` after 25 s | Not built. `cat` would fail too, although its `read` can wait |
| Fail the fill to let a writer pass, and let its repeat wait | Not built. The kernel repeats it with the address space locked, which blocks the process's other threads, perhaps inside `getdents` with a directory locked |
| End the wait for any invalidation by the mount | Built first. Another mount's `touch` then gave SIGBUS to a reader with a writable descriptor |

A model's test of the fix found that a probe which failed ended the wait: always on a read-only mount, and without `CAP_DAC_READ_SEARCH` after a rename. An open file is
now probed through its reserved name in these cases, on a read-only mount with `lseek`.

**Still open.** In the last three rows a page fault gives SIGBUS and `sendfile` `EINTR`. The other call needs the page's lock, so either it waits for the
restore or the fill fails. A `write` from such a mapping to another file system keeps its file there locked until the restore ends.

**Cost.** While a fill waits, the mount probes each idle file that is open for writing twice a second, and a write to that page takes up to 4 s.

**Test.** `test_hidden_copies.py`, `test_unprobed_fills.py`.
