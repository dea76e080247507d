# Comparing outcomes

## The problem

[State checks](state-checks.md) find a damaged store, but only when a pass reaches the record: after hours on a large shard. Until then a leader decided alone.
One lost name let it allocate a FID that its followers did not, so every later file differed by one, and commits reached the wrong file (`bugs/diverged-leader.md`).
Its reads also went into archives, chunk deletions, checkpoints and backups, where a later rebuild changes nothing.

## When an outcome is compared

| Option | Result |
| --- | --- |
| Log the allocated FID | Not built. It covers one of many decisions that rest on a record |
| Compare hashes on heartbeats | Free, and kept for the follower that is not asked. By itself it is 100 ms after the reply, which has then acknowledged a wrong outcome |
| Wait only while the leader has had no pass since its start | Free in the steady state, and enough for every test that can be written with real processes, since those damage a stopped store. Rejected, because the fault model does not say when a store loses records |
| The leader applies, and holds every effect until a follower agrees | Not built. Reads, positions, revocations and other shards all see applied state, so each exit would need its own wait |
| Followers apply first, and the leader applies once it has their hashes | Chosen. To the rest of the system it is a slower commit. The leader's state is never ahead of an agreement, so reads wait for nothing |
| A follower of three learns of the commit from the leader's own sync | Not tried. It would save about one hop, and changes the rule for commits |

The hash runs over all entries and is a record of the store. So one value compares all earlier outcomes, a restart cannot forget a difference, and a checkpoint carries it.

The leader cannot know who is wrong, and has already applied the entry. So it steps down, even for a wrong follower, which costs one election. The next leader serves once a majority has its hash,
and a state check, whose digest includes that hash, names the replica to rebuild. There is still only one place that gives a verdict.

Only as many followers are asked as a majority needs, so the other one still sleeps and applies in batches. After 5 ms without an answer the next is asked.

## Reads

A read that a majority confirms costs a commit, which would make a `stat` about four times slower. So all reads are confirmed only on a leader that has had no pass since its start. Such a replica
gets no leadership for balance, and its pass now runs at a third of the time instead of one step in 10 s. That leaves a cold start, and a failover to a node that has just restarted.
On any leader, the reads behind a verdict of garbage and behind an archive's layout are confirmed.

A disputed leader at first confirmed nothing, and an independent model-written test got `ENODATA` from it for an attribute that its only follower had. It now confirms users' reads. Without a majority for
the record, the shard then stops until the operator chooses a replica.

I first meant to let the quarantine wait for a whole pass. That says nothing about damage after the pass, and does not help an archive.

What remains: a leader that loses a record while it runs can answer reads of it wrongly, until an entry or a check meets it.

## Copies

| Option | Result |
| --- | --- |
| Count every table against the header | Not built. Each table needs its own counter, and a changed record passes |
| One check of the whole store at the snapshot's entry | Not built. A backup's snapshot is taken when a message arrives, not at an entry, and followers would pin a snapshot for minutes |
| A pass that begins after the snapshot | Chosen. A damaged record is still there for the pass, unless an entry has replaced it, and then that entry's outcome is compared |

The pass stays 32 MiB behind the copy, and so has a backup's rate limit. My first version counted every answering voter as able to compare. The random-fault test then hung in seed 23: a restarted voter becomes current only
through the very follower that waits for the checkpoint, so no check could commit. The second version let only a verified leader send the checkpoint beside a silent voter.
An independent model-written test showed that this stopped a shard with two of three nodes up, after a restart, a pause and a kill.

Now the checkpoint is sent whenever too few voters can compare, and the sender stores that node's id. Until a pass confirms the sender without that copy, it counts the copy only in place of a silent voter. If a voter
differs, the sender is disputed and withholds its digest, so the others lack a majority too. That needs no new field in a message.

## Cost

Each commit has two more messages and wakes one follower's reactor. The same program at feature levels 9 and 10, alternately, with `client_load mix`, 4 clients, 300 directories and 4 shards.
No thread polled. The 32 cores had a load average of 23 to 122, so latencies say nothing, and CPU times are rough. CPU time of the three metadata nodes, in us for each operation:

| Operations/s | Level 9 | Level 10 | Medians |
| --- | --- | --- | --- |
| 2,000 | 545, 494, 519 | 616, 673, 550 | +19% |
| 10,000 | 265, 249, 234 | 353, 261, 279 | +12% |

In `firn_sim --contended`, the most directory moves on the slowest cluster, a call takes over the checker's 2 s in 10 of the 500 seeds from 8004500 on. With 0.4.0 it does in 3.
The slower commit is the likely cause; the other changes between the two builds were not ruled out.

A `stat` sends no further message. By the trace in `short-commit.md`, the two hops add 120 to 200 us to a change; that was not measured.
