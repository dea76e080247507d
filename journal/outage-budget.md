# One budget for an outage

## The problem

The probes of [the lock queues](lock-queues.md) bound the wait for one lock whose holder the mount knows. Independent tests found two queues without such a holder: six `stat` calls
on one name took 60 s, and a create behind eight `rmdir` calls took 42 to 54 s. The simulator had a third kind in 3 of 6,000 seeds, a call that survives one outage and waits through the next.
Each earlier fault of this kind had got a rule for its own lock.

A kernel lock is held for long only while some request waits. So the sum of a call's waits is bounded if the mount bounds the time in which any of its requests is stalled.

## Options

| Option | Outcome |
| --- | --- |
| A sliding window: at most 15 s of stalls in any 30 s | Not built. In a long outage the window is always full, so the first calls after the recovery would get no time |
| Count every slow request | Not built. A backlog of 8 s is promised to cause no error |
| Count slow requests while any shard is silent | Not built. Beside one dead shard, a slow link to the healthy ones would use up the budget |
| After the budget, shorten all timeouts geometrically | Not built. One job that retries on a dead shard would make calls on healthy shards fail |
| Fail only the requests to silent shards | Not enough. With stalled disks, or an intent of a dead shard, the shard answers its polls and one name hangs |
| Episodes with a shared deadline, and rejection in two steps. Chosen | Below |

A stall is a request of 0.5 s or more that times out, or during which a silent shard returns. The requests of an episode end at its 17th second, so that all holders let go together. Each still gets
3 s, which a healthy shard does not notice. After that deadline only two kinds fail unsent: those to a silent shard, and those of the same kind, inode and name as one that has timed out. If other requests still stall
after 21 s, all fail until the queues have drained. The last stall then ends by 27 s.

## What the simulator found

`firn_mount_sim --outages` gives every seed outages, and adds lookups of shared names and removals of busy directories.

| Version | Seeds with a call of over 30 s |
| --- | --- |
| An episode ends 0.5 s after its last stall | 3 of 1,000 |
| It also lasts while a probe shows a waiter from before that stall; a page fill counts the failed requests in front of it; the two rules below | 0 of 2,000 |

The first version's wrong guess was that queues drain between two outages. With a latency of 120 ms and 80 callers they do not, and nothing stalls meanwhile.

With `--takeovers`, 3 of 1,500 seeds still failed. A successor ignored a queue's age until its own first probe, and forgot how long a read had waited for the size. And a `rename` that gets `ESTALE` joins
the queue a second time, so an overdue queue now keeps its age across such a retry. After that, 2,000 seeds passed.

## Slow servers

The budget ignores slow requests that succeed, so both queues remained for a slow cluster: 100 `stat` calls of an absent name took over 30 s on a link of 0.4 s. Only a probe can tell such a queue from a busy
program, so each got a holder. A series of slow lookups that find nothing counts as exclusive after 2 s; those 100 calls then end within 14.5 s. A successful request of 200 ms or more in a directory starts a probe
of the parent. Failed ones do not: beside a dead shard, that probe would wait behind a stalled lookup and block the parent's other names.

## Stalls on file data

At first a `futimens` that waited for its file's upload counted as a stall. An independent model-written test paused two of three data nodes beside a stream of copies, and all calls on the healthy shards gave
`EAGAIN` from the 21st to the 25th second. Changes of open files no longer count, because the waiters for a file's lock have their own bound. The second step can still fail healthy calls for up to 3.5 s, if
requests on ever new names stall at a shard that answers its polls.

## Cost

A request costs one hash and one insertion into an intrusive list; this was not timed. The second of two calls in one outage fails after 7 s instead of 10. For 0.5 s after an episode of 17 s or more, and up to 3 s while
waiters drain, a repeat of a failed call can give `EAGAIN` although its shard has returned. The state of a takeover has four more times, in handover version 2.

## Left

- More than 100 removals of directories that are each busy with requests of under 200 ms can still add up.
- From reading, a truncation with more dirty mapped pages than the write buffer holds [waits for space](bugs/kernel-drops-dirty-pages.md) in an outage. With 160 and 700 MiB of such pages and all data or
  metadata nodes paused, `ftruncate` ended within 20.1 s in six runs, and no byte was lost.
- Lock holders that get no CPU for over 1 s can hide a queue ([its entry](bugs/starved-holder-hides-queue.md)).
