# A link or a truncation wrote each dirty page separately

**Found by** a model's independent test of mappings.

**How it showed.** Growing a file with 96 MiB of dirty mapped pages took over 80 s. A `link` of such a file kept its directory locked for minutes, or for a whole
outage of the data nodes.

**Cause.** After a reply with a new size or mtime, the kernel drops the file's pages on the caller's thread, and waits for the writeback of each dirty one. The
mount started its bulk writeback only for its own invalidations.

**Fix.** The reply to a `link` of an open file with pages has a placeholder, so it does not touch the file's inode. The new name is not cached, and its first lookup
gets the file. The bulk writeback also starts for the writebacks that follow a change of the size, until an `fsync` or a probe gets the file's lock.

**Failed attempt.** At first only a pause of 1 s ended that. A model's test of the fix found that a series of one-page `msync` calls never pauses: 100 of them stored
2,640 MiB instead of 31. It also found that the open for the bulk writeback broke the caller's own `F_SETLEASE` lease. A truncation now does without it if `/proc/locks` shows a lease.

In an outage, a truncation still took 20 s for each of 8 scattered pages. Once one of its writebacks has timed out, the file now counts as overdue for 2 s. The other
pages are then buffered without a wait for their commit, and the next `msync` reports the timeout. A failed writeback also counted as progress of the lock's
holders, because its reply has no error. It no longer does.

**Still open.** In an outage, dirty pages beyond the write buffer still wait for space, because failing them sooner would discard them.

**Cost.** One more lookup after such a `link`. For those 2 s, an `fsync` of that file does not wait for a commit either.

**Test.** `test_calls_beside_dirty_pages.py`, `test_link_beside_dirty_pages.py`.
