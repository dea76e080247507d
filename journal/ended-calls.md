# Calls that have ended

## The problem

A deadline kept a request from being applied after its call had timed out. But a call also ends when its mount is killed, stopped or
aborted, which can be 10 s before that deadline. Independent tests let the kernel retransmit a dead mount's `pwrite`, `ftruncate`,
`rename` and `unlink`, and each destroyed data that another host had fsynced meanwhile. The leader cannot know of the death in time:
the other host may act a millisecond after it.

| Option | Outcome |
| --- | --- |
| `SO_LINGER` of 0 | Not built. It misses a request in a switch, a follower or the leader's own waits. |
| Attempts expire after 1 s, and other changes wait that long | Rejected. The leader does not know of a request that has not arrived, so every change of a shared file would wait. |
| A second process keeps `/dev/fuse` open for 1 s after the mount's death | Rejected. `umount -f` and a kill of the cgroup bypass it. |
| A place in a queue, held while the mount confirms its request | Rejected. It allows one change for each round trip on a busy file, and a slow mount would delay all others. |
| Attempts expire, and a conflicting access rejects them (chosen) | Nobody waits. A live mount repeats its request, and a dead one cannot. |

## The design

Each attempt says when its caller was last known to wait. The leader keeps the latest 32,768 changes and as many reads, by name and by
byte range. Just before it proposes an entry, it looks for another client's conflicting access since that time. Participants of a
transaction report theirs with their votes. Writes of disjoint ranges do not conflict, nor do two appends. An attempt also expires
after 1 s, when the router has sent the next one anyway. All of it is soft state, so it needs no feature level.

The check is bounded, because a live mount must not starve:

- A repeat of an overtaken request that arrives within 0.1 s ignores the conflicts in that time, and later repeats have 1 and 4 s. So a mount that dies during a repeat, under contention for the same bytes or name, can
  still overtake a call that follows its death that closely. A request behind a backlog of over 0.5 s starts at 1 s, and so does the move of a directory, which replaces no data.
- A read counts only if it arrives 100 ms after the request was sent, and a read from a cache is not seen at all. A check is therefore final
  once the attempt has expired.
- On a link that has delayed an attempt or looks congested, as a partition of over 2 s does, attempts last longer, up to the deadline.

## Wrong guesses

- The caller's time first had the 15% margin for clock rates that deadlines have. Two calls in sequence from different clients then looked
  concurrent, and `ContendedDirectoryTest` counted 4 requests instead of 3. It is now an estimate without a margin. A client whose clock is
  1% fast misses the conflicts of up to 10 ms.
- Moves of directories were checked too. A rejected move lost its position for the move lock, and needed up to 5 attempts instead of 3.
- Two more `LeaderTime` fields made a request 112 instead of 84 bytes, and 41 calls timed out in `CallsBehindACongestedLinkSucceedWithoutRepeats`.
  I blamed the expiry, and lengthened it twice, to little effect. The cause was the size: that test fails with 8 more bytes, and passes with 6. So both
  times are milliseconds before the deadline.
- A search that reached the end of the ring, or 256 entries of one file, first counted as no conflict. An independent test hid a write behind 300 others. It now counts as one.
- Reads first waited for every late entry. With syncs of 0.8 s each entry is late, and the same test starved a listing for 10 s. A read now waits only for those that were late at its start.

## Timeouts

Reads wait for an entry that is still uncommitted near its deadline. That now covers each kind of mutation, in a switch without a default, and the
queries of `firn find`, `du`, `hsm state`, `quota`, `undelete --list` and the change log. It also starts when the log has applied nothing for 0.5 s, since
the mount may die during the stall. A mutation that is proposed in its last second first revokes the leases on what it changes.

Speed was not measured. Each read and each change adds a few entries to a ring, and an overtaken request costs one more round trip.
