# Overload: queue, do not refuse or repeat

2027-01-07. [docs/overload.md](../docs/overload.md) describes the result.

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
is now interrupted after 5 ms. This came from reading the code, and was not measured by itself.
