# A write-back cache in front of RocksDB

Debian's RocksDB has assertions on: 10 us for a random get, 7.6 us for a batch of two keys. One create wrote six keys
(inode, name, parent, header, reply, applied index) and deleted one, on the event loop, on three replicas.

Four of those are overwritten by the next entry, and the Raft log already makes them durable. So the shard's store got an
ordered write buffer that a worker writes back as one batch per 512 KiB, and a two-generation hash cache of keys that
were read, absent ones included. One batch per buffer keeps the promise that a crash leaves a prefix of the entries.

Gain by itself, three alternating runs on a quiet 32-core VM (20,000 files, 256 MiB, restore running, steps of 2 s):

| | Before | After |
| --- | --- | --- |
| p99 at about 7,300/s, ms | 12.9, 20.3, 8.6 | 7.5, 6.2, 6.8 |
| p50 at about 7,300/s, ms | 0.97, 1.05, 0.97 | 0.84, 0.71, 0.72 |
| Highest held step | 8,658, 7,641, 7,940 | 9,860 in all three, which was the last step of the search |

Not done: dropping a key that is created and deleted within one buffer (it still leaves a tombstone). The later hash buffer and
decoded inodes are in `shard-thread.md`. After this change RocksDB was 9% of a leader's samples, mostly gets that miss the 4 MiB cache.

## Reading ahead

With a million restores queued, gets that missed the cache were 17% of a metadata server's samples, and over a quarter of
its event loops' time. Files of one directory have consecutive FIDs, so after three consecutive misses in a table the cache
reads the next 32 keys with one scan, and remembers the absent ones too. `throughput-limits.md` has the gain.
