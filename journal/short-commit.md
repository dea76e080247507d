# A short commit

2027-01-10. A mutation holds the kernel's directory and rename locks, so its latency bounds the main job. A null file system holds
69,000 operations a second with commits of 500 us, and 46,000 with 1,000 us. Firn's mutation took 1,100 to 1,400 us, against 117 us for one commit in `raft_bench`.

All timings are from a VM with 32 AMD EPYC cores, Linux 6.18 and one virtio disk (ext4 without a journal, `mq-deadline`), which ran nothing else.
The load is `client_load mix` with 4 clients and 300 directories, in steps of 2 s, on a new cluster for each variant. A temporary build
had a switch for each change, and summed the steps. Latencies are in us. CPU time is that of the three metadata nodes, in us for each operation.
Later builds also make fewer requests, so compare within a row. A cell is one run unless it lists several. Runs in which the host took the cores away are left out.

## The trace

Means at 15,000 operations a second before any change, with sleeping threads:

| Step | Threads woken | us |
| --- | --- | --- |
| Client to leader and back, with both ends' work | 2 | about 325, by subtraction |
| Leader to the follower's reactor | 1 | 142 |
| Waiting for the log's write in progress | 0 or 1 | about 200, by inference |
| Write and `fdatasync` | 2: after the write, and after the cache flush | 315 |
| Log thread to the follower's reactor, that to the leader, and the application | 2 | about 260, the rest |
| Create, p50 | 7 or 8 | 1,243 |

**I had expected a wakeup to cost 30 us. It costs 80 to 100:** the same hop takes 60 us between polling threads. The guest's idle loop
polls for only 200 us, and with 32 cores a woken thread usually gets a core that has halted.

**The disk is the other half.** Three logs share it, so each is always writing, and an entry waits for about 0.6 of a cycle before its own begins.

## The disk by itself

700 bytes into a pre-written file, p50 of four passes:

| | 1 writer | 2 | 3 | 6 |
| --- | --- | --- | --- | --- |
| `pwrite` and `fdatasync` | 108-171 | 164-252 | 242-322 | 338-413 |
| The same with `O_DIRECT` | 105-171 | 149-231 | 205-295 | 319-413 |
| `O_DIRECT` and `RWF_DSYNC` | 132-176 | 180-232 | 245-292 | 313-437 |
| The same through `io_submit`, spinning for the result | 140-162, or **3,994** | 154-194 | 172-248 | 241-294 |

Direct I/O gains nothing. The asynchronous write gains a quarter, presumably because the kernel goes from the write to the flush on the core of the
interrupt. The 3,994 us are one timer tick: the spinning thread sat on that core, and the kernel's worker waited for it. Firn's pollers yield.
A thread that computes on that core could delay the log in the same way, on a disk with one queue. With saturated mounts the server's mutation took 883 us on average, so it is not common; it was not measured directly.

A second write in flight for each log would halve the wait, but six writers take 40% longer than three. So it was not built.
io_uring was not tried: many containers forbid it, and a synchronous direct write takes the same path there.

## Each change by itself

| Change | Load | Create p50, without and with | CPU time | Kept |
| --- | --- | --- | --- | --- |
| No reply waits for its storage witness (`bugs/unwitnessed-changes.md`) | Mounts | The wait was 164 on average, on another machine | | Yes |
| The log's thread sends the acknowledgement, and wakes a leader only if its write completes a majority | 15,000/s, asleep | 1,243, 1,268; 1,195, 1,294 | 357, 354; 331, 344 | Yes |
| | 30,000/s, polling | 788; 837 | | |
| The third replica gets a batch every 2 ms | 15,000/s, asleep | 1,195, 1,294; 1,243, 1,268 | 331, 344; 312, 320 | **No** |
| | 30,000/s, polling | 837; 1,020 | | |
| | The same with asynchronous writes | 758; 758, and a p99 of 2,536; 4,244 | | |
| Followers apply 8 entries at a time | 56,000/s, asleep | 1,961, 1,961; 1,885, 1,885 | 169, 172; 166, 168 | As part of the fast path |
| A time slice of 100 us for threads that do not poll | 15,000/s, asleep | 1,319, 1,346; 1,243, 1,319 | The same | Yes |
| | 3,000/s, on a machine with a load average of 50 | 6,183; 1,641 | | |
| 64 direct clients for each reactor, not 16 | 32 clients, 15,000/s, asleep | 1,428, 1,428; 1,346, 1,400 | 412, 420; 381, 389 | Yes |
| | 32 clients, 56,000/s, asleep | 2,745, 2,745; 3,154, 3,769 | 230, 235; 193, 195 | |
| Asynchronous direct writes | 30,000/s, polling | 1,020; 758. The write: 332; 237 | | Yes |
| | 30,000/s, asleep | 1,373; 1,319 | 223; 208 | |
| Instead, a direct write and then an asynchronous `fdatasync` | 30,000/s, polling | 853 | | No |
| Instead, a buffered write and an asynchronous `fdatasync` | | 820 | | No |
| The fast path, below; four loops for each node | 30,000/s, polling | 743; 804 | 411; 357, polling included | Yes |
| | A loop for each shard | 758; 743 | 560; 362 | |
| | The same, asleep | 1,294; 1,243 | 257; 223 | |
| | Four loops, with blocking writes | 961; 1,061 | 374; 317 | |
| The metadata loops have no output threads | 30,000/s, polling | 820; 714 | 405; 375 | Yes |
| | 56,000/s, polling | 1,149; 1,104, and a p99 of 18,015; 9,945 | 284; 227 | |
| A loop for each shard, not four for each node | 30,000/s, polling | 804; 714 | 357; 375 | Unchanged: each keeps its default |
| | 56,000/s, polling | 1,172; 1,104 | 211; 227 | |
| A new segment's zeros go to the disk 64 KiB at a time | 56,000/s for 5 s, polling | A p99 of 5,600; 4,244. Writes of over 4 ms: at least 7; none seen | | Yes |
| Huge pages for the heap | 30,000/s, asleep | 1,243; 1,219 | 223; 221 | No |
| Huge pages for the code | | 1,243; 1,219 | 223; 223 | No |
| 64 `PAUSE` instructions between polls | 30,000/s, polling | 743; 714 | | No: within the noise |
| The next write starts before the acknowledgements leave | | 758; 804 and 728 | | No |

Three wrong guesses:

- **The acknowledgement from the log's thread did not shorten a commit by itself.** It saves a wakeup, but its sends lengthened each cycle of a blocking log by 40 to 60 us.
  It saves CPU time, and the fast path needs it.
- **Batches for the third replica were in the product for a quarter of an hour.** With all three writing, a commit waits for the second of three logs, whose cycles are out of
  phase. With two it waits for the slower. I had also expected fewer writers on the disk, but every node leads some shard, so all three logs stayed busy.
- **The fast path saves CPU time, not latency.** It replaces a polling reactor, which was as fast. It is what lets a follower's reactor sleep.

## The fast path

The leader sends entries to the follower's log thread. The follower's `Core` has delegated to that thread the appends that extend its log in the present term, and takes the delegation
back before any other input. It then replays what was written, with the times of arrival, so it refuses votes for as long as the acknowledgements have extended the leader's lease.

| Alternative | Why not |
| --- | --- |
| All `Core`s on the log's thread | `io_submit` can block, and heartbeats must not wait for a disk. Proposals and read leases would also cross threads |
| A mutex around each `Core` | The state machine reads entries while it applies them, so the log's thread would wait for a store |
| The reactor syncs by itself | Reads would wait 240 us, or for a slow disk |
| Followers' reactors poll | Sixteen more cores with a thread for each shard |

Heartbeats can now overtake entries, so they name the entry that was sent one tick earlier. A lost request is therefore found after 100 to 200 ms, unless a later one shows it.
After a rejection the entries use the heartbeats' connection for 2 s, or a slow link would get each entry several times.

## Polling

| 30,000/s, a loop for each shard | Create p50 | A write | Commit, mean | CPU time |
| --- | --- | --- | --- | --- |
| No thread polls | 1,294 | 315 | 1,015 | 215 |
| Only the three log threads | 1,149 | 248 | 848 | 271 |
| Also the leaders and the clients | 714 | 240 | 658 | 375 |

So polling pays, and the cost was in who polled. With the old rule, at 15,000/s, followers and output threads brought the metadata nodes to 1,216 us for each operation, or 18 cores.
Each process knew only its own threads, so 32 mounts filled the machine.

- A thread polls only while its average wait is under 500 us, not 1 ms.
- It reads the machine's number of runnable threads every 2 ms. A server's thread stops at 80% of the cores, and any other at 50%, so mounts give way first. These two limits are reasoned, not tuned.

## The result against the floor

A loop for each shard, default polling:

| Operations/s | Stat p50 | Create p50 | Create p99 | A write | Commit, mean | CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000, so that all threads sleep | 245 | 1,061 | 2,000 | 330 | 1,475 | 1,008 |
| 30,000 | 105 | 743 | 3,347 | 266 | 680 | 362, and 223 without polling |
| 56,000 | 149 | 924 | 4,244 | 281 | 808 | 233 |

With three logs on this disk the floor of a commit is about 1.5 writes, or 400 us, and the result is 1.7 times that. The aims of 1.5 times a lone commit of 117 us,
of 60 us for a lookup, and of 120 us of CPU time **are missed.** What stands in the way:

- **The shared disk:** a write and the wait for the previous one are about 420 of the 680 us.
- **A flat profile.** Of the metadata nodes' time without polling, on a loaded machine, over a quarter is sockets and wakeups, 18% the application of entries on three replicas, and 7% TLS.
  No function has over 5%. The leader's time for each operation in one saturated directory was not measured again, and none of these changes aims at it.
- **Of a mount's loop,** TLS is 3.5%, the allocator 3.5% and the clock 2%, so the runtime has little to give there.

## The tail

- A metadata node that was killed at 45,000 and at 24,000 operations a second cost a slowest call of 680 and 661 ms. No call failed, and the next second had the full rate.
- At 56,000/s some reactor has a turn of 5 to 7 ms about twelve times a second. No function runs that long in the profile. A store's write-back may take the reactor's core until the next tick; that is not confirmed.
- With 32 clients, their own loops had turns of 18 to 43 ms while they opened direct connections. That fits the growth of the descriptor table, which processes now reserve at their start.
- No stall near 1 s occurred with library clients, and none came from RocksDB. These steps are short and the stores small. The restore's share of the disk was not measured again.
