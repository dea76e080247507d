# The CPU time of a shard's thread

With 3,000 clients in one directory, one thread serves every operation. After the I/O threads (`transport.md`) it needed
25 to 33 us for each; 55,000 operations a second need 18. **That is not reached.** With 60,000 offered it now needs 21.0 and 19.9 us,
and served 34,800 and 40,900 a second while waiting for a core a quarter and a fifth of the time. The best run, 47,900 at 21.1 us
with the thread fully busy, had the arena records that were not kept. The profile below is from that run and one without them.

All figures are CPU time on a 32-core virtual machine with a load average of 20 to 160. The same build varied by 40% between
runs, so the variants ran at the same time. Even then, followers with the same code differed by up to 35%.

- `apply_bench 125` applies creates, renames and unlinks of 3,000 sessions to a real store, with no network. It prints a digest
  of the store, which was the same for every variant.
- The cluster runs are `client_load mix --clients 3000 --threads 6 --directories 1 --max-calls 1 --rate 40000`.

## Kept

| Change, each on top of the previous | `apply_bench`, us for each entry: median (range of 5) |
| --- | --- |
| Before | 10.6 (9.9 to 11.7) |
| The write buffer is a hash table, and a table's keys are ordered only when it is scanned | 9.1 (8.2 to 9.7) |
| Directories stay decoded, and an entry decodes a file once instead of three times | 8.1 (7.6 to 8.2) |
| Stored sessions in a hash table | 7.7 (7.5 to 8.3) |
| Protocol Buffers linked statically | 7.3 (7.1 to 8.3) |

| In the cluster, us for each operation, two runs | Before | After these four |
| --- | --- | --- |
| Leader's thread | 25.2, 28.2 | 22.4, 25.5 |
| Follower's thread | 8.2, 9.8 | 6.6, 7.7 |
| Worker threads of one replica, which now sort the write-back | 4.1, 4.6 | 4.5, 5.0 |

- Reading ahead used to scan all layers, which would have ordered every buffered inode. It now scans RocksDB alone, and
  finds the changes by hash.
- The inode cache is direct-mapped and keeps no file beyond its change, because most files are changed once and would evict
  the directories.
- Two more changes were kept on the evidence of the profile alone, where they removed 1 to 2% each: the lists of leases are
  reserved, and a lookup reads its directory without a copy. The first is inside the noise of `apply_bench`. With the second the
  leader needed 25.8 and 28.4 us against 29.2 and 33.0, but the followers, which it does not touch, differed as much.

## Not kept

| Experiment | `apply_bench` | Leader's thread |
| --- | --- | --- |
| Parsing the command into an arena on the stack | 9.0 and 8.4 against 8.1 and 8.0 | Not run |
| ThinLTO; linking `firn` then takes 23 s on 8 threads | 7.1 against 7.5 | 22.7 against 22.4 |
| Cached and buffered records in one piece from an arena, with 8-byte hash slots | 8.6 and 8.3 against 9.3 and 8.6 | 25.9 against 25.5; cache reads stayed at 10% of the profile |
| Larger thread caches in jemalloc | 7.6 against 7.5 | 24.2 against 23.5 |
| Prefetching a batch of requests from an I/O thread | | 27.2 and 29.9 against 25.8 and 28.4 |
| Huge pages for the heap | 7.7 against 7.5 | 21.4, 24.8 and 27.0 against 23.5, 25.8 and 28.4 |

Huge pages gained 4 to 9% in each run, and raised resident memory from 160 to 215 MiB on the leader and from 90 to 113 MiB on
the followers. jemalloc takes the option before `main`, so it would apply to every mount too, and its effect on a large store over
days is unknown. It stays off; `docs/reference/configuration.md` says how to turn it on for a metadata node.

## What is left

The wrong guess was that the thread runs too many instructions. What saves instructions shows in `apply_bench` and hardly in the
cluster, while huge pages do the opposite. That suggests that the thread waits for memory; the machine has no hardware counters
to confirm it. A request touches one of 3,000 flows, two tables of sessions and two store records, and a mutation resumes through
seven coroutine frames that thousands of other requests have pushed out of the cache. No function has more than 5%.

| Share of the saturated leader's thread | % |
| --- | --- |
| Applying entries | 20 |
| Lookups, from decoding to the response | 17 |
| Within those: the store's cache 7, RocksDB 3, the write buffer 3 | |
| Across all: jemalloc | 10 |

So the next step is to move work to other threads, lookups first, rather than to shorten it. That was not built. Three other
leads were not built because the profile bounds their gain:

- RocksDB without assertions, or a filter for absent names: all its reads are 3% here and 1.5% in the main job.
- Writing the header and the applied position once for a batch: both are hits in the write buffer, whose writes are 3% in all.
- Fewer entries for a cross-shard rename: applying prepares and their ends is 2% of the event loops' time in the main job, apart
  from the store's writes. Their messages were not measured. Delaying the end of an intent would delay reads of its names.

In the main job the application of entries was only 14% of the event loops' time before these changes. `send`, `recv`,
`epoll_wait` and `sched_yield` were 33%.
