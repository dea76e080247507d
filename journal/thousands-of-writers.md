# One file with thousands of writers

**How it showed.** When 3,000 mounts appended to one file or wrote blocks of it, 800 to 1,400 of them got `ETIMEDOUT`. With 768 none did.
The shard's thread was 90% busy, and needed 1.8 ms for each append. See [main-job-3000-mounts.md](main-job-3000-mounts.md).

**Two causes,** found by reading. A profile with 400 mounts on one loaded machine showed only TLS handshakes and scheduling.

| Cause | Change |
| --- | --- |
| Each commit scanned all handles of its file about ten times, often with another lookup for each | The scans visit only the handles that hold a reservation, a sole mode, late writes, pages or outdated pages. A plain writer is in none of these sets |
| A writer with pages hears of every commit until it has acknowledged the first, and a reader of every new size. The busier the shard, the later the acknowledgement, and the more revocations | Commits between two polls of a session share one revocation, with the latest size and the union of the ranges. Queries for outdated pages share one message too |

A truncation is never merged, because the mount must see the low size. Nor is a commit after a new read of the layout, whose grant carries the
earlier revocation's sequence.

**What remains.** A commit still visits each handle that is open for reading, in one pass, and an `open` for writing visits all handles once.
With 3,000 mounts the aligned writes then passed. Appends and unaligned writes still timed out.

## The question for many machines

200 mounts on one machine append in 0.25 s and write unaligned blocks in 1.3 s. Which wait exceeds a call's 10 s at 3,000 mounts, and does
the change remove it? One machine cannot run 3,000 mounts beside their servers, so this takes 24 client hosts and 6 for the servers, with 4 cores each.

Each mount writes 4 blocks of 47,008 bytes through a descriptor that can also read. The kernel splits each into two requests. Each row is from other machines, whose leaders had up to 60% steal time.

| Build | Seconds until all had finished | Mounts with an error |
| --- | --- | --- |
| Before | 38 | 2,319 |
| With shared rounds of queries alone | 53; 44; two more runs failed too | 1,698; 1,898 |
| With all changes below | 9.9; 10.2; 9.6; 43; 8.9 | 0; 0; 0; 1,586; 0 |

The run of 43 s had a change of the leader. After the second, one read of the verification timed out.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A write to a part of a page keeps it locked until the reply, so its mount cannot take a new size and reports outdated pages. Each reply queried each such mount in turn, for up to 5 s | With 64 sessions changing a file, the replies share rounds of parallel queries, and wait for no session whose own change has arrived. With fewer, nothing changes | In the simulator, with 100 mounts: 8.0 s instead of 12.4, the slowest write 2.0 s instead of 4.9, and 41% of the messages. **No run on many machines passed with it alone** |
| The first request of each write holds a reservation. So did every writer in effect after a failover. That put all of them back into the set that each commit and each open scans about ten times, with a lookup for each | Reservations and expected parts have indexes of their own, with their values | Measured only together with the next. Before, the shard's thread was 60 to 90% busy at about 250 commits a second; now it is 70% busy at 3,000 |
| Each open read up to 4,096 extents, from which a writer only counts fragments | A writer gets one extent if 64 sessions have the file open | |
| A mount polled its kernel every 200 us during a query | The interval grows to a quarter of the time waited | Not measured |

**Wrong guesses.** Appends of 100 bytes are not split and reserve nothing. They passed four runs before these changes, in 1.8 to 2.1 s, and four
after, in 2.8 to 4.8 s on other machines. Why they failed in earlier builds is not known; the second and third cause apply to them after a change of the leader or a slow start.
And the first cause was taken for the main one, because the simulator, which counts no CPU time, shows only that.

**Not built.** A mount could raise its size without waiting for the page that its own write has locked. That would also close the gap for `sendfile`, but the mount cannot see whether that page is valid.

### What remains

- **A change of the leader during such a burst.** The new leader checks each second request against the file's history, which merges ranges beyond 2,048 changes, so writes
  were short although nothing overlapped them. The shard then committed about 250 writes a second, probably because each commit sorts and stores that history, and calls timed out. The leader had left by itself, because the burst
  filled its link. A reservation that is asserted before the term's first commit could skip the check. `RestIsRefusedAfterAFailoverAndManyOtherWrites` is the expected failure.
- After a stall of 8 s, each mount reads the state of all threads of its host. The mounts' CPU time rose tenfold at that moment, which 125 mounts on one host cause and a lab would not have.
