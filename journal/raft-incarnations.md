# Raft with disks that can go back in time

**Problem.** A node may return with an old or empty disk and cannot know it. Plain Raft then loses acknowledged entries:
the node has forgotten a vote or an acknowledgement on which a quorum rests.

## Decisions

**Incarnations are random, not counters.** A stored counter rolls back with the disk, and the wall clock can jump. So
incarnations have no order, and the leader derives one: it accepts a different incarnation only in an answer to a
request sent after it discovered the known one. The send time that the read lease needs serves as the sequence number.

**The forgotten vote.** Catching up from a confirmed leader is not enough with 5 voters. Z votes for candidate K in term
6, is rolled back, and catches up from the term-5 leader L, confirmed by L, D and E. Then D votes for K. K wins with
{K, Z's old vote, D} while L commits with {L, E, Z}. Three options:

| Option | Verdict |
| --- | --- |
| Votes expire, and a restarted node waits that long | The safety of writes would depend on clocks. |
| Votes carry the incarnations that the voter knows (crash vectors) | Needs ordered incarnations. |
| Collect the votes twice | Chosen. One more round trip per election, concurrent with the sync of the term. |

The second round begins after the whole quorum has voted, and counts only the same incarnations. So at one instant a
majority is alive and in term 6. Any of them that restarts later is confirmed by a majority that includes another of
them, so it cannot become current in a lower term.

**Votes are not stored; terms are.** A replica never votes in the term in which it started, and a vote names the
candidate's incarnation. A stored "voted for node 1" would be wrong: a rolled-back node 1 could ask for the same term
again and write different entries in it. The term must be durable before a vote counts, or after a power cut a wiped
leader's term could be reused, and its first disk image could still return.

**One rule for both kinds of election:** a majority of current voters, or all voters. There is no recovery mode. The
winner's last round doubles as the confirmation of every voter that took part.

**Two overlapping restarts of 3 voters** cannot confirm each other, since only current voters confirm. The leader sees
that it has no quorum at its next tick and steps down; the election with all three follows.

**Confirmation needs a strict majority without the replica.** For an even number of voters, half would intersect every
quorum of the same membership, but not those of a membership that differs by one node.

**Slow disks.** A candidate does not start a new term at its timeout. It keeps collecting votes and runs a pre-vote
beside them, and a node whose term is not yet durable refuses pre-votes. No exponential backoff was needed.

**The leader steps down when it sends `TimeoutNow`.** That message overrides the followers' promise not to vote and
can arrive arbitrarily late, so the old leader can never use its lease again. If the message is lost, an ordinary
election follows.

## What the tests found

- The first stall detector checked whether the election timer fired late. A stall of the whole machine that ended just
  after the deadline passed for a dead leader. Now the 100 ms tick measures the stall, which is late for any stall that
  matters.
- The random test found no safety bug in 40,000 seeds (12,000 in its final form), so we planted 16 bugs to see what it
  can find. Each is caught now. Two scripted tests and one random fault were too weak at first:
  - The test for the forgotten vote passed without the second round: the candidate's retransmission started a new round
    and discarded the vote by accident. The test now stops the candidate's timers.
  - Nothing noticed votes that count before the term is durable.
  - The fault that revives a deposed leader only paused it. On resuming, it read the new leader's queued messages and
    stepped down. It is now also cut off.

| Planted bug | Scripted test | First random seed that fails |
| --- | --- | --- |
| Acknowledgements of non-current followers count | yes | 2 |
| Votes of non-current voters count | yes | 2 |
| Confirmation without a majority | yes | 2 |
| Current before catching up | yes | 19 |
| Acknowledgement before the sync | yes | 92 |
| No `fdatasync` | yes | 1 |
| Segments recycled before the store's sync | yes | 1 |
| Frame of a failed sync not rewritten | yes | 1 |
| Store not cleared for a checkpoint | yes | 2 |
| Lease longer than the election timeout | yes | 14 |
| Follower's commit index not capped | yes | 14 |
| Commit of an earlier term by counting | yes | none of 1,500 |
| Vote counts before the term is durable | yes | none of 1,500 |
| Leader keeps its lease after a transfer | yes | none of 1,500 |
| Answer of an earlier incarnation accepted | yes | none of 1,500 |
| No second round of votes | yes | none of 600 |

The seeds refer to the version of the random test at the time of each run. The last five rows are a limit of the random
test: only the scripted scenarios guard them.

## Measured on real processes

One 32-core machine, shared with other jobs, 8 shards, 16 threads creating files through a mount. After each of six
`kill -9` of a metadata server, new leaders took over in 0.42 to 0.60 s and the slowest create took 0.59 to 0.70 s. Three
of the servers returned with an empty disk; then all were killed and one was wiped. None of 86,574 files was missing.

With the 3 nodes of `raft_bench --groups 8` and 16 busy loops confined to 2 cores for 30 s, commits took up to 357 ms
and there was no election.
