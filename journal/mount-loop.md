# The mount's loop limits the main job

2027-01-10. Follows `path-walks.md`, `contended-directories.md` and `short-commit.md`, after which the servers hold 56,000 operations/s from library clients
at a p99 of 4 to 5 ms, and four mounts still saturate at 16,000. A VM with 32 AMD EPYC cores and Linux 6.18,
`campaign --no-restore --files 2000 --bytes 32MiB --seed 1`, steps of 3 s. **Steps this short compare variants; they do not show that a rate is held.**
The host had other tenants, so each row has its steal time.

## Where the loop's time goes

`perf` on one mount's loop at 15,000/s, where it was 94% busy: about 255 us for each operation, which has 6.4 FUSE requests and 2.1 RPCs.

| Work | Share |
| --- | --- |
| Firn's own code; no function has 1% | 34% |
| Telling a permission check from a `stat`: `pread` of `/proc/PID/syscall` and `stack` | 14.5% |
| Waiting for the output thread before a notification | 7 to 10% |
| Reading `/dev/fuse` | 7% |
| `recv` and `epoll_wait` | 6.5% |
| TLS; the allocator; the clock | 6%; 4.5%; 4.5% |

Replies and sends are not in it, because the output thread makes them. Without that thread (polling off) the loop takes 387 us and four mounts saturate at 9,000 to 10,600/s.
So one loop serves at most about 4,000 operations/s. Twice MooseFS needs 14,000 from each mount, or under 50 us each with some slack.

A busy loop also lengthens the kernel's locks. At 12,000/s a create takes 2.4 ms and a rename 3.3 ms at the median, of which the shard has 0.87 ms. The rest is
the call's other FUSE requests, each of which queues at the loop, most of them with the directory locked.

## A stall of 30 ms: the descriptor table

A log of slow waits showed the loop late by 25 to 47 ms every few seconds, each time in a `GETATTR`. The detector of permission checks keeps two
files open for each calling thread. A process with several threads waits for an RCU grace period whenever its descriptor table doubles. I inferred this from the
duration and did not catch the stack. `PrepareProcess` now grows the table once.

| p99 in ms, one run each | Before | After |
| --- | --- | --- |
| 32 mounts, 6,000/s | 39.8 | 7.6 |
| 32 mounts, 10,000/s before and 9,000/s after | 33.3 | 8.3 |
| 4 mounts, 10,000/s, the first step; undisturbed runs | 138, 149 | 20 to 54 |

The second build also revoked directory times earlier, so the gain is not this change's alone. Afterwards a sampler of the loops' kernel stacks found no blocking call of over 8 ms.

## More threads for the loop's system calls: not kept

| | Variant |
| --- | --- |
| N | An invalidation of attributes does not wait for the output thread. A reply that it overtakes is like one whose caller has yet to run |
| Q | A second output thread takes replies with entries and attributes, out of order, once four jobs wait |
| I | An output thread reads `/proc` for the loop |
| S | An output thread spins for 200 us before it may sleep, even while polling is suspended |

p99 in ms with four mounts; at 19,000/s all saturated, and that column has the rate achieved.

| Variant | Steal, s | 10,000/s | 13,000/s | 16,000/s | Achieved, thousands |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 1; 7; 2 | 54; 38; 34 | 41; 75; 13 | 50; 533; 353 | 14; 14; 16 |
| N | 6 | 35 | 38 | 448 | 15 |
| N, Q | 0 | 48 | 12 | 315 | 16 |
| N, Q, I | 1; 0 | 30; 20 | 19; 49 | 455; 52 | 16; 17 |
| S | 36; 1 | 30; 54 | 39; 32 | 699; 82 | 13; 17 |
| S, N | 19 | 42 | 26 | 95 | 14 |
| S, N, Q | 20 | 34 | 34 | 151 | 14 |
| S, N, Q, I | 38; 7 | 34; 16 | 1,010; 14 | 258; 30 | 15; 17 |
| The same with two shard threads a node | 14 | 11 | 31 | 35 | 16 |

All four together may be better, but no step of any variant was under 10 ms, and N and Q give up the order of the kernel's messages. That is too little for the risk.
I had expected I and N to free a quarter of the loop and raise the saturation as much. It rose by a tenth at most, and I did not profile that variant.
I had also blamed the remaining tail on an output thread that sleeps while polling is suspended; S shows that this is not it.

With `--outdated-directory-times`, which leaves 4.4 requests, four mounts saturated at 21,000/s, and the p99 was 78 ms at both 13,000 and 19,000/s.
So fewer requests alone do not reach MooseFS either, and **the tail with four mounts is not explained.** With 32 mounts, whose loops are idle, it is absent at 9,000/s.

## What stands in the way, and the next design

1. **One loop.** Offloading leaves the handlers and the client, about 130 us, on one core. They must run on several: a loop for each group of shards, since a node id
   names its shard and so do its leases, sessions and kernel grants. What is shared is the record of each calling thread, the rename lock's monitor and renames between shards.
2. **First in, first out.** A request of a thread that holds a directory's lock should go before those that hold none, and a shard's response before new requests. The loop now
   serves up to 16 requests before it sends or receives. Neither was tried.
3. **The machine.** Without polling an operation costs about 1,050 us of CPU time with 4 mounts and 1,650 us with 32 (mount 821, servers 586, caller 230; 9,000/s), largely in 15 to 25 context switches.
   32 cores allow 570 us at 56,000/s. On Linux 6.18, 4 of the 6.5 requests exist only to keep directory times exact.
