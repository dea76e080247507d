# Tree queries

2027-01-10. A nightly `find` through the mount ran at 16,000 files a second, which is 26 hours for 1.5 billion files. The aim was 20 times that, with the
main job's p99 at most doubled.

## Who walks

Only the chosen design was built; the other verdicts are from reasoning.

| Option | Verdict |
| --- | --- |
| Each shard scans its inode table, and paths are resolved for the matches | Sequential, but an inode has no name, so each match costs a search of its directory. A query on one project would read all 1.5 billion inodes, and permissions would be checked last |
| A second database, fed by the change log | It falls behind, which is what sites complain of |
| Shards pass subdirectories to each other, and stream to the client | Each shard would keep a queue for each query, which a failover loses, and Ctrl-C needs a protocol |
| A shard descends by itself within one request | Fewer requests, but a depth-first descent finds the other shards' directories late, so they idle |
| **The mount keeps the queue, and hands up to 128 directories at a time to their shard** | Chosen. A request is a pure read, so a failover is a retry and cancellation is the absence of the next request |

The queue is bounded by the tree's depth. A shard with few tasks takes those nearest to the root, which makes work for the others, and one with many takes the deepest. That alone
is not bounded: one shard can list ten million subdirectories of a slower one. So above 65,536 only the deepest tasks of all shards are handed out.

## What a shard cannot answer alone

| Case | Handling |
| --- | --- |
| A rename has left the inode on another shard | The entry goes back to the mount, and from there to that shard |
| A client buffers writes, so the size and the mtime are old; or a directory is split, so its mtime is that of one partition | The mount gets the attributes as for `stat`, and sends them back. So the filter exists once, on the shards |
| An acknowledged transaction still has its intent | The request waits for the intents that existed at its arrival, and only on the inodes that it reads. Waiting for all would let one dead shard stop every query |

A query does not wait for revocations. It can show a name whose `create` has not returned, and which a third mount does not see yet. Registering the read would delay later changes of
128 directories for one paused mount.

## `--unused-for`

Its answer deletes data. Under `relatime`, reads for a day after an update leave no trace, so comparing the atime would list a file up to a day early. `GetLatestPossibleUse` adds that day, unless the
atime was not after the mtime or the ctime, when any read would have changed it. The time of the last use that the tiering policy keeps was rejected: it ignores `utimensat`, and small files have none.

## Hard links in `du`

Counting a file once needs the set of those seen. `Inode.parents` could choose one name without a set, but only with a test of ancestry for each other name. The set is kept by the command and not by the mount,
so that a tree of `cp -al` copies cannot exhaust the memory of a process that all users of the host need. That memory is not bounded.

## Sharing the shard's thread

A worker thread with a snapshot would leave the loop alone, but each snapshot first writes the store's buffer back, and it could not see handles or intents. So queries run on the loop, in steps of 128 entries.
After 200 us they pause for as long as they ran if the shard has changed in the last 100 ms, and otherwise only yield. Inodes with neighbouring FIDs are read with one scan, which bypasses the cache that the main job uses.

## Results

The table under "Speed" below is one run of three rounds, with 24 s of waiting for CPUs in 268 s; `find` ran for 5 s of each.

- With a condition on inodes, `firn find` is 30 to 41 times as fast as `find`. **For names alone it is only 3 times**, because `find` then needs no attributes.
- The output is the limit, not the shards: `du` reads the same 10 million inodes in a quarter of the time. Each `ioctl` carries 16 KiB, and the mount's loop spends 0.5 us on each printed name. A pipe to the command would be the next step.
- `EscapeName` took most of the command's time. A test for plain ASCII cut its user time for 2 million paths from 2.46 to 0.66 s.
- Queries on a mount that also runs the main job, and on a store that is larger than the memory, were not timed.

## What a second reading found

Single runs on real processes, at a load average of 100 to 300.

- **Any user could stop a shard with a pattern.** `fnmatch` reads to the pattern's end for each unclosed `[`, so `*[[[...` took 142 ms for a name of brackets, and a step has 128 names. Other calls on that shard timed out.
  Many stars, the usual suspect, took 0.03 ms. An unclosed `[` is now refused, also by the shard. Escaping it instead would need a parser that agrees with glibc on every malformed class.
  The slowest remaining pattern, with 110 classes, takes 3.4 ms for a name and delayed a `chmod` by 1.4 s, so a slice can now end after any name: 0.06 s.
- **The checksum went to anyone who could list the directory.** It confirms a guess of the content, so it now needs read access.
- **Each event has its directory's whole path,** and the space for output was checked once for 128 directories. 1,000 directories at depth 5,000 took the mount from 39 to 672 MiB. It is now checked for each: 45 MiB.
- **A file under a bind mount was listed and summed,** because only directories were tested. A task now names its directory's mount points.

`--unused-for` still lists a file that has been open for the whole period and was used only through a mapping or cached pages, since that leaves no atime. The shard knows the handles, but a mount reports a close late.
So it would have to ask the holders, and either wait for a paused one or omit files by the load of the moment.

## Speed

On 10 million imported files, with 8 shards on one machine of 32 cores, in three rounds of `bench/time_queries.py`:

| Work | Firn's command | `find` through the mount |
| --- | --- | --- |
| Print all unused files | 12.1 to 12.4 s, or 810,000 files/s | 20,000 to 27,000 files/s |
| Print all names | 11.7 to 12.1 s | 260,000 to 280,000 files/s |
| `firn du` | 2.5 to 3.2 s | |

Beside such queries from a fifth mount, the main job's p99 at 6,000 operations a second rose from between 5.2 and 5.7 ms to between 7.0 and 7.7 ms.

## Behaviour under faults and load

- The result includes every change that had returned before the command started, on any mount, buffered writes included. It is no snapshot: an entry
  that is renamed meanwhile, with all below it, can appear under both names or under neither.
- A failover is not visible. If a shard is out of reach for 25 s, the command says that the result is incomplete and exits with 75, and `du` prints no further total for that path.
- The shards keep nothing between requests, so their work ends with the command, and pauses while its output is not read.
- Queries run in slices of about 0.2 ms. Together they take at most half of the thread of a shard that is being changed.
