# Cached replies and reader threads

2027-01-10. Follows `mount-loop.md`: one loop took 255 us for each operation of the main job, and four mounts saturated at 16,000 operations/s.
Offloading its system calls had given little, so whole requests had to leave it. Four of the 6.7 requests are the `GETATTR` and `GETXATTR` of a changing
directory's permission check, whose answers the mount already has.

**Four mounts now saturate at 24,000 to 25,000/s, and a step of 3 s at 16,000/s has a p99 under 10 ms. MooseFS holds 29,000, so that target is missed.**

## The design

`ReplyCache` holds finished replies, and any thread can search it. `DeviceReader` reads `/dev/fuse` on the loop, or on up to two threads while
concurrent callers make many cached requests. Both use the same cache, so a quiet mount starts no thread and a serial caller gets no further hop.

**The cache holds only what the kernel would be allowed to cache.** My first plan sent the loop a note for each cached reply, to update the record of the calling thread,
the lock queues and the used directories. But on Linux 7.3 the same checks send no request at all, so the handlers must already be right without them.
An entry therefore has the conditions and the expiry of a kernel timeout, and is erased where that timeout would be invalidated.

A reply that a revocation overtakes needs no lock. The kernel discards attributes and an ACL whose request is older than an invalidation or than another applied reply.
A reader that stalls before its write is thus like a caller that stalls before it processes the reply. None of these replies has a timeout or changes a lookup count.

| Alternative | Why not |
| --- | --- |
| All threads run the handlers under one lock, with the system calls outside it | The serial part is about 130 us. Not built |
| A loop for each group of shards | A rename and the record of a thread span shards. Not built |
| Cloned descriptors with blocking reads | A reply must use the descriptor that read its request, which a takeover cannot hand over. And the kernel's order of writebacks and releases would be lost: one mutex now covers the read and the queueing |
| Cached lookups of directories | About 0.15 requests at the target rate, by estimate, and each has a lookup count, a timeout and a thread to follow. Not built |
| Requests under a kernel lock go first | A `LOOKUP` does not show its lock, and the loop is now idle for 45% of the time at 18,000/s. Not built |
| FUSE over io_uring, with a reader on the caller's core | It would save the caller's wakeup too. It is off by default in the kernel, and cannot be handed over. Not built |

## What each change gains

Requests that reach a handler, for each operation. Two mounts, 300 directories, the path of Linux 6.18, a loaded machine, one run each:

| | `GETATTR` | `GETXATTR` | All |
| --- | --- | --- | --- |
| Before, which is the sum of both kinds in these runs | 2.17 | 1.83 | 6.4 |
| Checks from the cache | 0.72 | 0.33 | 3.4 |
| A cached ACL lasts as long as its lease is extended, and the `GETATTR` after a file's lookup is cached | 0.51 | 0.05 | 3.0 |

The last row is from an overloaded run, in which many brief leases had expired before their `GETATTR`.

Times are from a VM with 32 cores and Linux 6.18: four mounts, no restore, steps of 3 s, one or two runs each. The host took 2 to 30 s of steal time
from each run, so **the medians and the saturation compare variants, and most p99 values do not.** p50 and p99 in ms:

| | 12,000/s | 16,000/s | 20,000/s | 24,000/s |
| --- | --- | --- | --- | --- |
| Before | 1.65, 53 | Saturated | | |
| Cache, and three readers that sleep | 2.5, 240 | 3.3, 381 | Saturated | |
| The same with two, and an output thread that is woken for each batch | 2.3, 63 | 2.9, 194 | Saturated | |
| One that sleeps, and an output thread that spins for 50 us | 1.8, 63 | 2.5, 105 | 53, 717 | |
| Polling readers, which stop at 80% of the cores | 2.0, 62 | 2.7, 110 | Saturated | |
| Polling up to 120%: the cache on the loop, without readers | 1.4 | 1.85, 27 | Saturated | |
| The same with readers | 1.0, 24 | 1.1, 7 to 10 | 1.6, 46 | 11, 595 |
| Two readers that also run the output, and the cached `GETATTR` of files | | 1.2, 8.9 | 1.3, 13 | 2.2, 432 |

The last two changes were not timed apart: the runs meant for that had 50 to 85 s of steal time. Most rows have two loops on each metadata node; the last has four.
With the two shortcuts below and a cheaper client, a disturbed run had 1.2, 7.4 at 16,000/s and 1.8, 309 at 22,000/s.

## Wrong guesses

- **Readers that sleep made it no better.** I had expected a briefly idle core to wake at once. This VM does not poll before it halts, so each hand-off
  takes 50 us and costs the waker 10 to 17 us. Runnable readers also pushed the machine over the limit at which the servers stop polling, and a mutation in the server went from 650 to 1,650 us.
  So there are as few readers as the rate needs, they poll, and they replace the output thread.
- **The handlers need nothing from these requests, but two shortcuts did.** A `GETATTR` shows that the last lookup was no rename's source, and a recent reply
  shows that the thread has not stalled. Without that evidence the next lookup read `/proc` on the loop. `test_path_costs` found the first, which the last row above still lacks. The cache now records both.
- A trace showed readers blocked for 20 ms, and I suspected the descriptor table again. It was a parked reader.

## Checks

The simulator delays each cached reply at random, and its model now has ACLs and `access`. It found a status and an ACL that survive a revocation within 13 seeds.
It missed a file's status that does, and entries that never expire, in 200: its callers hold no descriptor of a directory or with `O_PATH`. `reply_cache_test` covers those, and fails with each.

ThreadSanitizer saw no race with a reader in 15 s of the main job with starts and stops. Only the 23 source files around these threads were instrumented, and
that mix reports races after each `std::future`, at the start of other threads.

## What limits the rate now

At 16,000/s a rename holds its directory for 1.9 ms: 1,040 us for its own request, two lookups of 245 us, and seven wakeups of the caller of 55 us each. At
20,000/s the 22 polling threads and the callers fill the 32 cores, and the commit grows from 565 to 760 us. A third reader would only add to that.

The next design to try is io_uring with these cached replies on the caller's own core. It needs no polling thread and no wakeup on another core for four requests of seven.
