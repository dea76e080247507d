# RocksDB under the store interface

2027-01-07. Debian's RocksDB 7.8.3. Claims about its behaviour were checked against the source of that version.

## A full disk

The first design relied on RocksDB's own recovery: retry `Write` until the database resumes. The test with injected
`ENOSPC` aborted inside the library, at `AssertFalseAndGetStatusForPrevError`. Now RocksDB never sees the error. A
file-system wrapper repeats the failed write at the same offset until there is space. Flushes, compactions and `Sync`
wait, while reads and writes go on until eight memory tables are full.

Any other I/O error is final. Automatic resumption is off, and after one failed `Sync` all later ones fail.

## The prefix guarantee

The interface promises a prefix of the batches after a crash.

- Without a log (shards), `Sync` is a flush that waits for the newest memory table and so for all older ones.
- With a log, `SyncWAL` syncs the logs from oldest to newest, and the directory when needed. But nothing syncs a log
  before its successor receives records. A power loss could keep the new log and lose the end of the old one, at a record
  boundary. This was found by reading, not reproduced. The wrapper keeps a log's bytes in memory until its own sync, so a
  log reaches the kernel only after its predecessor is durable. As a side effect `Write` makes no system call.

## Figures

`runtime_bench store`, 2 million synthetic files (an inode and a directory entry each), load average 8:

| | |
| --- | --- |
| Write both records | 7.6 us |
| Get a present key, uniformly random, from a cold block cache | 10 us |
| Get an absent key | 2.8 us |
| Disk space per file (LZ4, and Zstandard on the last level) | 59 bytes |
| Take the first item of a queue by a scan from its start | 257 us |

These are slow for RocksDB. Debian builds it with assertions and test hooks (`SyncPoint` appears in the profile), and as
a shared library whose thread-local accesses take another 8%. A release build has not been tried. Until then, hot records
belong in a cache above the store.

**Queues need a cursor.** A scan passes every tombstone before the first live key, at about 0.5 us each, and the
compaction trigger for deletions does not see the memory table. The store counts skipped tombstones and starts a flush
after 500,000. That stops the cost from growing with the memory table, but the last row is still far above a seek.

**Range deletions are passed through.** Turning short ranges into point deletions was written and removed again: the
only caller deletes a whole shard. A caller that deletes many small ranges should delete keys instead.
