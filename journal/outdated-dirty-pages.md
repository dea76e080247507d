# Dirty pages that another mount's change has overtaken

## Problem

A writeback committed every byte that differed from the page's snapshot. That is right only if no other mount has changed the page's range since its fill.

- A store that preceded another mount's write replaced that write, because the write's own revocation sent the page.
- A slow mount is not awaited, so a store could follow such a write in the old page. Bytes that equalled the snapshot were then dropped.

The kernel tells neither when a byte was stored nor whether it was. But it allows no store while a page is written back.

## Options

All but the last were compared on paper.

| Option | Outcome |
| --- | --- |
| Omit the revocation's `changed_ranges` | They are a superset above 8 ranges and for a merged writeback, so interleaved stores would be lost. A slow mount can also read the writeback before the revocation |
| Compare the snapshot with the file's content | Misses a write of the former bytes, such as a hole in zeros |
| Fail every writeback whose page was overtaken | Fails each pair of programs that share a page, on a healthy cluster |
| Flush other mounts' dirty pages before each write | A round trip for every shared write, and a slow mount must still be skipped |
| Let the mount decide from its own clock whether it was awaited | A guess: the shard also skips a mount to avoid a cycle |
| Name a version in the commit | The replicated history has 8 merged ranges, so most refusals would be false. A writeback without a differing byte has no commit |
| Ask the leader which changes overlap the page, and whether they have returned (chosen) | Needs no knowledge of why a mount was skipped |

## The rule

A snapshot has the data version of its fill. If the client has seen another mount's change since then, the writeback asks the leader (`RecentChangeTable`), reads the overlapping pages, and decides for each byte (`ComparePage`):

| The byte was changed by | The file keeps | `ESTALE` if the page has another value, and |
| --- | --- | --- |
| A write, hole or truncation | The other mount's byte | That call has returned |
| A writeback, as the content shows | The same | That writeback has returned, or this mount has stored to the byte too |
| A change that the leader does not know, as the content shows | The same | Always |

Two mounts' unsynced stores to one byte have no known order: both orders send the same requests. So the second writeback fails instead of choosing.

The leader keeps the last 65,536 changes of files with several writers, in memory. Nothing is replicated, so the rule applies at any feature level once the leader has the new program.

If the question cannot be asked in time, the commit names a version, so that the shard refuses it instead of replacing newer data, and the question follows the commit.

## Cost

- A writeback whose pages predate another mount's change takes one more request, and one read if a change overlaps them.
- A sole writer with snapshots renews its write mode before a writeback if that is over 2 s old.
- A slow or paused mount now fails the writeback of a page that another mount has changed, even if the program has stored only to other bytes. Those stores are committed. Nothing can tell the two cases apart.

## What the first version missed

An independent model-written test and `firn_mount_sim --mappings` found these.

| Symptom | Cause | Change |
| --- | --- | --- |
| A write lost against a writeback that had already begun, in 40 to 70% of rounds | I had called the two concurrent. But no call of the program need be running during a writeback | The commit names the version up to which it was compared. The leader waits for the file's earlier proposals, and removes the bytes of later calls before it logs the commit |
| A paused mount's store replaced later zeros after a failover, an expired session or 4,096 further writes | The content shows no write of the former bytes | If another mount has made a change that the leader cannot list (`OwnVersionRuns`), the commit names the fill's version, and the replicated history decides |
| About 1% of `msync` calls failed when two healthy mounts shared pages | "Has returned" was judged when the question arrived | It is judged at the writeback's arrival. 2 of 6,000 calls then failed, at a load average near 100 |
| A paused leader made a sole writer's stores fail | After 1 s without an answer the commit named the fill's version, which its own commits had made unprovable | A comparison that is needed gets 10 s, and one that is not needed names the known version |
| A store replaced a later write, in 5 of 400 seeds | Bytes in the range of this mount's own running write were exempt from the whole rule, and a write on an `O_APPEND` descriptor counted up to the largest size | They are exempt only from the comparison of content |

## Left

- The shard skips a mount whose own change is waiting, to avoid a cycle. So programs that share a page can rarely get `ESTALE` on a healthy cluster. Their stores are committed.
- In outages, a store's page fault took over 30 s in 5 of 560 seeds. It waits for writes and writebacks that keep its page locked, and then for the fill. The simulator gives a store the 90 s of a write.
