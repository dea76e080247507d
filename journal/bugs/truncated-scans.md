# One flipped bit ended scans early

**Found by** a model's independent review of durability, with two scripts on real processes.

**Symptom.** With one flipped bit in the first block of a leader's table file, listings and backups were short without an
error. A follower with a healthy disk installed the short checkpoint, and fsynced files read as zeros once it led.

**Cause.** RocksDB 7.8.3 drops the error of a level when a scan steps into its next file; see
[key_value_store.md](../key_value_store.md#iterators-discard-read-errors). Nothing compared what a scan returned with what
should exist, and an absent extent is a hole.

**Fix.** `RocksDbScanGuard` aborts the process at such a read error, as a failed point read always did. Independently of
RocksDB, three readers now check counts:

| Reader | Check | On a mismatch |
| --- | --- | --- |
| A checkpoint | Inodes, names, orphans and actions against the header; extents against the inodes; chunk records against the extents | The follower gets no last page, and the leader logs an error and resigns |
| `firn backup create` and `restore` | The same | The command fails |
| A layout | Its gaps against the inode's hole bytes, and a whole layout against `extent_count` | `EIO`, and an error in the log |

Names had no counter. `ShardHeader.min_entry_count` starts at 0 in an existing store, so there it is only a lower bound.

**Rejected.** Aborting on a wrong count: the old bug can have copied its damage to every replica, and each leader would then
die in turn. For the same reason no count is checked while an entry is applied, where the abort would repeat at each replay.

**Cost.** One point read for each added name, a header write for each rename, and a parse of each inode and extent on the
thread that reads a checkpoint or a backup. Not measured. Sanitizer builds link the shared RocksDB and have only the counts.

**Tests.** `test_corrupt_stores.py`, `rocksdb_scan_guard_test.cc`, `record_counts_test.cc`.
