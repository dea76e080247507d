# Dirty pages were lost, or took minutes to write

**Found by** models' independent tests of mappings.

**How it showed.** `msync` and `fsync` succeeded although a full tier had refused the stores, if a `stat` or an unlock had caused the writeback. A `close` that
did report such a failure kept the process's `fcntl` locks. SIGTERM committed only the pages that took under 10 s, and a `read` beside many dirty pages gave
`ETIMEDOUT` after another mount's write. The unlock of a mapped file waited for the mount's writes to all other files.

**Cause.** An invalidation sends one dirty page at a time and waits for each reply. To avoid a commit for each, the mount answered before the commit, and so
lost its error. Beside another writer it did commit each. A kernel that knows of a failed writeback returns the error from `close` without sending the `FLUSH`
that ends the locks.

**Fix.** Each writeback is committed before its reply. At an invalidation's first page, a thread of the mount calls `sync_file_range` on the next 32 MiB, which
makes the kernel send large, concurrent requests. The kernel is told of no failure: `WritebackErrors` keeps it, and each `close` returns it until an `fsync` of
that descriptor has. In the first version a subprocess's implicit close consumed it. SIGTERM waits for as long as writebacks are being committed. The unlock no longer commits other files, which it did for SQLite's log: the next
mount's open of that log recalls its buffer.

**Cost.** `sync_file_range` and `syncfs` do not report a failed writeback, because they send no request. The mount remembers the failures of up to 262,144 files.

**Tests.** `test_mapping_errors.py`, `test_sigterm_commits_many_dirty_pages`, `test_read_succeeds_beside_dirty_pages_and_another_writer`,
`test_close_ends_locks_although_its_writeback_fails` and `test_unlock_of_a_mapped_file_does_not_wait_for_other_files`.
