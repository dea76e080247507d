# Keeping concurrent commits within the capacity

**Problem.** `test_writer_waits_for_space_that_archives_are_freeing` found 18 MiB on a tier of 16 MiB now and then. Admission compared only the applied
usage with the capacity. With a sync of 100 ms, 12 writers of 3 MiB on one shard left 36 MiB resident.

**Quotas** do not have this fault on one shard, because they are checked when the entry is applied. `quotas.md` has their bound over several shards.

| Option | Verdict |
| --- | --- |
| Reserve a commit's bytes until it is applied | Exact on one shard. Each of N shards can still take all the free space, and an idle one acts on usage that is 1 s old. |
| Report first and commit after the answer, as for pins | Exact, but each commit waits up to 50 ms, and two that fit only one at a time block each other. |
| **Also have the allocator grant each shard a write limit** | Chosen. |

The limits add up to the capacity at most. Each shard gets a quarter of the free space divided by N in advance, so on a large tier no commit waits.
A commit beyond that is listed in the next report, and is granted whole or not at all: two partial grants could block each other for good. The
allocator counts a shard's earlier limit until a report confirms the new one.

**Cost.** On a tier of a few MiB most commits wait for a report, and up to 1 s for idle shards to return their shares. Without an answer, and after 2 s, a commit
goes by the reported usage, because a false `ENOSPC` is worse than an excess over a capacity that no disk enforces. Restores have their own limit, which stops
bulk work at the high watermark, and the two are not added up. Without `fast_tier_capacity` nothing of this runs.

**Test.** `test_concurrent_commits_stay_within_the_capacity`
