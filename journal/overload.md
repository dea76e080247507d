# Overload: queue, do not refuse or repeat

2027-01-07. [The last section](#the-rules-as-of-040) describes the result.

## The collapse

With Zipf traffic the busiest shard's useful rate fell to almost nothing once it saturated, and one of two fault runs at
scale failed that way. One shard and 3,000 clients reproduce it on one machine:

```sh
firn cluster up --dir D --shards 1 --mounts 0
client_load mix --config D/firn.toml --clients 3000 --threads 4 --directories 100 --max-calls 8 --rate 8000 60000
```

The server had no queue of its own. Requests waited in 3,000 sockets, which the event loop read in turn, executing all
that it found. The consequences, from the code:

1. The Raft connections were two of those sockets, with one turn a round. Once a round takes over 340 ms the read lease
   lapses, and after 1 s the leader steps down. The run with 96,000 calls in flight had two such leader changes.
2. Polls waited as long, so acknowledgements were late and replies waited for leases to expire.
3. After 1 s a client took the leader for dead. It opened a TLS connection to a follower, was sent back, and queued a
   second copy behind the first. The server executed both, and nobody was waiting for the first answer.

The third alone suffices: with a queue of over 1 s, no answer is ever accepted.

## Options

| Option | Verdict |
| --- | --- |
| Refuse early, and let clients back off | Not built, although it was the first idea. Sending is a quarter of a saturated leader's time, so a refusal costs a large part of an answer. Thousands of clients with one call each cannot shrink a window any further, and an unlucky call is refused until it fails. |
| Longer or adaptive attempt timeouts | Not built. They delay every failover, and Raft still starves. |
| A second epoll set for the servers' connections | Not needed. Reading a request is cheap, so once requests wait in a queue instead of their sockets, a round is short. |
| A queue in the server, and progress reports instead of repeats | Chosen. Clients have a bounded number of calls, so waiting is the back-pressure. |

## The order of the queue

3,000 clients, 24,000 calls in flight, one run each on a shared machine at a load average of 22 to 74:

| | Answers a second | p50 | Maximum | Failed calls |
| --- | --- | --- | --- | --- |
| No queue | 0 for the whole step | 14.3 s | 20.9 s | 22,179 |
| Round robin over connections | 5,000 to 6,900 | 3.2 s | 9.4 s | 1,296 |
| Earliest deadline first | 4,600 to 8,300 | 4.0 s | 4.7 s | 0 |

Round robin looked fair, but a rename takes up to three requests, and waited for each. All requests of a call share its
deadline, so that order lets a call finish once it has started.

The first progress report used to come after 500 ms. In a burst of 96,000 calls, 1,759 had then already timed out once,
probably because they had first waited in their sockets. It now comes after 200 ms, and an iteration reads 512 sockets
instead of 128.

## Requests that resume together

Requests that wait for a new leader's grace period have been admitted already, and all resume in one round of posted
callbacks. Tens of thousands of reads would keep the loop from its heartbeats for longer than an election timeout. A round
is now interrupted after 5 ms. This came from reading the code, and it was not enough. The fault run of
[scale-measurements.md](scale-measurements.md), with about 17,000 calls waiting for the busiest shard, one run each:

| How they resume | Failed calls of 2.2 to 2.5 million | Maximum | Leader changes |
| --- | --- | --- | --- |
| All at once | 20,759 | 18.5 s | Every 3 s, on all shards of three nodes, until the load ended |
| One every 100 us | 4,666 | 13.0 s | The same, from later in the run |
| 32 at a time, each batch after the last has run | 43 | 10.6 s | Only the planned ones |
| 128 at a time | 0 | 7.8 s | Only the planned ones |

The last run had another shard and victim, so its gain is not only the batch size's.

The wrong guess, behind the second row, was that the burst of replies made the network drop heartbeats. But shards on
different event loops gave up within 5 ms of each other, and their successors led 15 ms later. Random election timeouts do
not look like that; the handover for a stuck disk does. The process has one log writer, which runs on whichever loop
started it, and its completions waited in that loop's queue behind the backlog. Interrupting the round had kept the
heartbeats going, but not the log. A fixed rate fails too, because cold reads cost more than its interval. This explanation
was inferred from the timing, and then from the fix's effect.

The second and third runs also reported 72 and 28 wrong answers. They reused directories in which failed calls of the run
before had left restored or replaced files; importing the directories again found exactly those 72 and 16 files.

What remains: on the mounts, the seconds in which the shard works off its backlog add up behind the kernel's locks, and 11
calls were rejected. Handing the lease table to the next leader would remove the backlog of a planned transfer, but not
that of a failure. Serving requests that hold a kernel lock first is untried.
(failover.md continues from here.)

## On separate machines

3 metadata nodes and 3,000 clients, one run each:

| | No queue | Queue |
| --- | --- | --- |
| One directory, 60,000 a second offered: answers a second, and in the worst second | 8,700 and 0 | 10,200 and 7,700 |
| The same: failed calls, maximum | 1,200, 10 s | 0, 2.8 s |

The queue has a price at saturation without overload. With even directories and 3,000 calls in flight, the old code
reached 45,000 to 51,000 in five steps. A time slice of 1 ms reached 39,000 to 48,000 in eight. With 4 ms, and longer polls
(polls.md), it was 46,000 in two. Other changes lay between those builds.

With the generator and the whole cluster on 8 cores, 120,000 a second offered got 12,000 to 15,000, against peaks of
13,000 to 30,000. The progress reports were the suspect, but a third as many changed nothing. The cause is not known.

## Expensive entries

24 importers in one directory made the other importers' lookups on that shard fail for 2 minutes, and a shard that shared
its followers' event loop changed leader repeatedly. Each flush applied up to 512 entries, and these took about 20 ms each,
so probably no acknowledgement came back within the read lease. A flush now ends after 20 ms. On one machine, with 48 such
importers, that lowered another client's p99 from 891 and 1,003 ms to 446 and 703 ms. The starvation itself did not reproduce
there.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/runbook.md) has the contract. These are the details behind it.

### How a shard queues

| Traffic | Treatment at a metadata server |
| --- | --- |
| Raft messages, transactions between shards, movers, data and archive nodes | Never queued |
| Polls, acknowledgements of revocations, opening a session, status | Never queued |
| Lookups, inode reads, listings, mutations, waits for restores and `fsck` scans of clients, also through a follower | *Queueable*: each iteration of an event loop starts them for 4 ms, and the rest wait |

- **Order.** The earliest deadline goes first, so a call that takes several requests waits only once. A request counts
  as 1 ms later for each one of its connection that waits, so a client with a large backlog does not delay the others.
- **The limit.** A call has 10 s. A request that cannot start 1 s before its deadline is refused.
- **No repeats.** The shard's thread reports progress to a client with unanswered requests twice a second. A client sends a
  request again, or tries another replica, only after 1 s without a report. A paused or unreachable leader is therefore
  detected as fast as without load. A stuck shard fails only its own calls, not others on the same connection.
- **Kernel locks.** A mount's requests carry an *age*: how long calls have recently queued behind a kernel lock. The server
  counts it as time in its own queue, so those calls wait for the backlog once, together. An age lasts five times as long as
  that wait, up to 9 s.
- **Backlogs of a failover** resume before younger requests, in batches of 128. Expensive log entries are applied for
  20 ms at a time. So neither delays Raft.
- **Reads of a busy directory.** A stat or path lookup waits only for the cross-shard renames of files that began before
  it. A listing waits for all, and new ones yield to it for 100 ms, so it can time out while they overlap and take longer.
