# Finding a diverged replica

## The problem

In a fault trial, one file's records were removed from a stopped follower's store. `status` and `fsck --verify-content` passed, because
both ask only the leader. Once that replica led, the data nodes deleted all three copies of the chunk, although two of three replicas
were right. Quarantine has since delayed that deletion by `purge_delay`, but nothing would have noticed in that time. Nothing read cold
table files either, so a corrupt one was found by a request, and then aborted all shards of the process.

## What to compare

| Option | Result |
| --- | --- |
| A running hash of each entry's writes | Finds a nondeterministic state machine, but not a store that changes beneath it, which was the trial. Every mutation pays for it. |
| A hash of the whole state, updated at each write | Needs the old value of each key, and has the same blind spot. |
| A scan of a whole snapshot | For 100 million files it pins a snapshot for minutes at full speed, or for hours if paced, while compaction can drop nothing. |
| A scan of 16 MiB for each snapshot | Chosen. A mutation pays nothing, and a snapshot lives for 0.1 s. The scan is also the scrub. |

The replicas must hash the same log index. An RPC that names a future index fails both ways: a busy follower has passed it, and an idle
shard never reaches it. So the range travels in a log entry. That entry has no content, like the one that starts a term, so it needs no
command version and covers the cluster map too.

An iterator reads no Bloom filter, and takes cached blocks from memory. So each step also verifies the table files that begin in its
range. Both read through the page cache: damage beneath a cached page is found after its eviction.

## Who decides

Each replica fetches the voters' digests and judges only itself. A verdict by the leader would need a second path for the case that the
leader is the odd one.

I first meant to keep the log, and only mark the store as needing a checkpoint. But installing a checkpoint drops the entries after
it, which that incarnation has acknowledged. The replica is therefore replaced by an empty one, which the protocol treats as a wiped disk.
That is safe at this moment, because a majority without it has just applied the entry.

Without a majority, the leader cannot know whether it is right. Halting would turn one damaged record into an outage, so it serves but
has nothing deleted. It also sends no checkpoint to a third replica, which would then vote for it. Withholding the chunk events altogether
would have stopped repairs, so only the removals are dropped, and an inventory comparison finds those chunks later.

A leader that had diverged unnoticed could copy its state to a lagging follower, and outvote the right replica. That is why an outvoted store is kept as
`shard-N.corrupt`. [A later change](outcome-comparison.md) has closed that case, and added the running hash that the first table rejects.

## A replica that aborts before the check

The first tests removed an inode with its extents, which the state machine tolerates. Removing each table in turn from a stopped follower
showed that 3 of 15 are not tolerated: names, chunk references and sessions. The replica failed an invariant while it loaded its state or
applied the next entries, which precede any check. That repeated at every start, and kept the node's other shards down too.

| Option | Result |
| --- | --- |
| Mark the store corrupt, as a checksum mismatch does | A bug that makes one entry abort all replicas would discard all their stores. |
| Survive the failed check, and suspend the replica | The state machine is then half way through an entry, and its caches no longer match the store. |
| Record the index, abort, and ask the voters at the next start | Chosen. A majority that has applied the entry shows that this store is at fault. It costs one restart, and two stores of a thread-local pointer for each entry. |

Without that majority the replica tries again. So it still needs the operator if it cannot load a state that is ahead of what the others
have applied after a restart of all. I/O errors record nothing, because they say nothing about the state.

## Cost

One shard with 3 million imported files (152 MiB on disk), on a heavily loaded machine, by the processes' CPU time:

| Measurement | Result |
| --- | --- |
| A pass | 31 steps; 2.8 to 3.6 s on a follower, in six samples that include its idle work. That is about 1 us a file, or 0.1 s a step |
| A follower during 20 s of the main job at 1,000 operations a second, without checks | 2.15 to 2.35 s |
| The same during a pass, at the default pace | 2.19 to 2.48 s |

The leader's time varied from 8 to 15 s in both cases, and runs in which the leadership moved are left out. So a pass takes 1% of a core, on a worker thread.
The event loop only writes back the store's buffer for each snapshot, every 10 s.

By calculation, a shard of 100 million files takes 3 hours and 100 CPU seconds for a pass, and then pauses for 12 hours: 0.2% of a core on average, and a pass comes
long before the quarantine of 7 days ends.

## Tests

The simulator's mirror already demands identical writes of all replicas, so real damage would trip it. Its fault is therefore a record in no table. 5 of 150 seeds
inject it. `test_diverged_replicas.py` removes real records. Its first version changed nothing, because the tool did not sync, and
a store's log stays in memory until then.
