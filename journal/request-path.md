# The main job's request path: output threads, the log's thread, and polling

2027-01-08. A 32-core VM that ran nothing else. Unless stated, the caller is a group member below two levels of mode 0750.
The final runs are in `main-job-runs.md`. **The host's other tenants decide much of a p99 here:** at 23,000/s, steps with 8 to 10% of steal time
had over 400 ms and most steps with none 7 to 45 ms. One whole series, at 30%, was useless. Means are more reliable than tails.

## Where a call spends its time

A temporary build summed each step. Means in microseconds, one run each, with the mount's output thread and nothing else below:

| Step | 8,000/s, no restore | 8,000/s, restore | 19,000/s, no restore | 19,000/s, restore |
| --- | --- | --- | --- | --- |
| Lookup RPC | 161 | 166 | 266 | 317 |
| Write and sync of the log | 363 | 410 | 419 | 502 |
| Proposal to application | 794 | 930 | 1,052 | 1,240 |
| Mutate RPC | 1,009 | 1,159 | 1,428 | 1,685 |
| Wait for revocations | 7 | 9 | 16 | 31 |
| Mutate RPCs over 2 ms | 1.2% | 5.6% | 11% | 19% |
| p99 of the calls, ms | 3.5 | 4.8 | 17 | 48 |

**The tail at 8,000/s is the commit.** No lookup, revocation or single stall stands out: the longest log write and the
longest Mutate took 7 ms. The restore lengthens each sync by 13%, and a call that queues on a kernel lock adds up two or three commits.
I had expected waits for revocations; they are nothing. The first step of a run is worse (5.4 to 7.0 ms) with or without a
restore, so that is cold caches and sessions, not the restore's first seconds. `restore-writes.md` continues this.

At 19,000/s the metadata loops used 270 us of CPU time for each operation, and the queues at the busiest one doubled each hop.

## An output thread for the mount

A quarter of the mount's samples were in `_raw_spin_unlock_irqrestore`: waking the caller after a reply, or the server after a send.
That is an interrupt to a halted virtual CPU. The rest of the profile is flat, with no function above 1.4%.

| Design | |
| --- | --- |
| A client for each thread, by shard | Not built. A lookup or rename needs the caches of two shards, and all requests of a call share one record |
| Several threads under one lock, with the system calls outside it | Not built. The same split of work, but the state moves between cores |
| A thread that owns the sockets | Not built. Two more wakeups for each RPC of a single caller |
| **A thread that only makes the waking calls, and only while it is polling anyway** | Chosen |

The loop queues small replies and sends while its outputs are under 100 us apart (70 us in this table). An idle or sequential mount makes
them itself. Any other write to the kernel first drains the queue, so the order is as before. An earlier attempt (`main-job-speed.md`)
moved only replies and gained little; lookups below 0750 directories have since doubled their number.

Restore running, steps of 2 s, three alternating runs, p50 in ms:

| | Without | With |
| --- | --- | --- |
| 16,000/s | 1.63, 1.25, 3.44 | 1.11, 1.52, 0.95 |
| 20,000/s | 2.10, 2.08, 28.1 | 2.46, 1.32, 1.02 |
| 26,000/s | 283, 108, 393 | 15.0, 2.30, 2.61 |
| 32,000/s, as root below 0755 | 87, 207, 79 | 88, 16, 12 |

It raises saturation, and costs a core for each busy mount. By itself it did not raise the highest step with a p99 under 10 ms.

## Variants on top of it

No restore, three runs each, in two series. The host disturbed the first run of the second series.

| First series, at 25,000/s | Log write, us | Commit, us | Achieved, thousands/s | Kept |
| --- | --- | --- | --- | --- |
| Unchanged | 430, 426, 452 | 1,043, 1,105, 1,147 | 19.9, 22.2, 24.4 | |
| The log has its own thread, which starts the next write itself | 371, 361, 359 | 985, 937, 1,018 | 21.8, 24.8, 23.2 | yes |
| A loop for each shard instead of 4 | 419, 439, 452 | 1,008, 1,149, 1,082 | 17.7, 20.4, 21.5 | no: followers sleep, and senders pay for it |
| Polling for 50 us instead of 200 | 441, 455, 433 | 1,147, 1,165, 1,160 | 20.0, 17.9, 16.9 | no |
| No polling | 455, 449, 436 | 1,122, 1,136, 1,088 | 15.0, 15.7, 15.5 | no |
| The log's thread, and polling for 600 us | 361, 346, 335 | 955, 1,042, 882 | 24.7, 20.0, 25.0 | 1 ms |

| Second series: the log's thread, polling for 1 ms; 20,000 to 30,000/s | Lookup RPC, us | Mutate RPC, us | p50 at 30,000/s, ms | Kept |
| --- | --- | --- | --- | --- |
| Unchanged | 422, 414, 372 | 1,702, 1,566, 1,630 | 10, 310, 344 | |
| A. One slow `sched_yield` does not suspend polling | 432, 307, 279 | 2,203, 1,373, 1,337 | 209, 37, 1.3 | yes |
| B. A, and the loops at nice -15 | 387, 276, 365 | 1,894, 1,370, 1,333 | 83, 1.2, 1.2 | no: unclear, and it needs root |
| B, and an output thread for each busy metadata loop | 257, 281, 249 | 1,127, 1,324, 1,057 | 1.4, 1.7, 1.0 | the thread |
| A, and lookups from subscriptions to shared directories | 266, 297, 252 | 1,396, 1,470, 1,248 | 1.2, 1.3, 1.1 | yes: 43% fewer lookup RPCs |

The old rule suspended polling for 100 times the length of any yield over 250 us. That happened about 30 times a second, for 60 ms
each, and a loop that sleeps between events is the row "No polling". Now such yields must take a tenth of the time.

The price of all this is CPU time. At 23,000/s the cluster, 4 mounts and the generator keep 75% of 32 cores busy, much of it polling.

## The roofline against the result

Means of undisturbed steps at 23,000/s, no restore, without the metadata loops' output threads:

| | Measured | Aim | Floor |
| --- | --- | --- | --- |
| Lookup RPC | 237 us | 120 us | 27 us, an echo between polling threads |
| Commit | 793 us | 600 us | 1.5 log cycles of 340 us, since three logs share one disk |
| The mount's loop for each operation, tracing included | 120 us | 70 us | about 30 us |
| FUSE requests for each operation | 4.6 | | 2.4 below 0755 |

The mount's loop is then 68% busy, and would be over 100% without its output thread. Twice, with no steal time, one mount's
threads lost their cores to woken callers, that mount acknowledged revocations late, and all 512 callers queued for half a second.
So the limit is still the mount's loop, then the busiest metadata loop, and the three syncs on one disk.

## Not built

- **A create that waits in its OPEN.** It needs `CREATE` to answer `ENOSYS`, after which `open(O_CREAT)` and `mknod(2)` send
  the same `LOOKUP` and `MKNOD`. No `OPEN` follows the second, so it would be acknowledged before it is durable. Telling them
  apart means reading `/proc` for every create. A prototype promised 17 to 21%; in Firn it gained nothing (`request-path-variants.md`).
- **Caching names below a 0750 directory.** The kernel's dentries are shared by all users, and a cached one skips the search
  check. Checking only the top directory leaks to a process whose working directory is below it.
- **`default_permissions`,** under which those names could be cached. By the kernel's source it asks for a directory's attributes after
  each change in it, and that request cannot be told from a `stat`, which needs current times. That is an RPC under the directory's
  lock instead of two local lookups outside it. Not measured.

Next: answer the two lookups of each path from a second reader of `/dev/fuse`, which needs a table of names and permissions that
two threads can read. `request-path-variants.md` has later variants, the causes of the stalls and the current roofline.

On separate machines with 8 cores, polling for 1 ms raised lightly loaded metadata nodes from 55% to 75% CPU and did not raise the held
rate: their round trip of 2 ms hides a wakeup. `FIRN_POLL_MICROSECONDS` trades this off.
