# Which shard gets a new directory

2027-01-07. A directory on another shard than its parent spreads load, but its mkdir and rmdir, and every rename into or
out of it, become transactions with two log rounds. Those renames also hold the kernel's mount-wide rename lock.

| Option | For | Against |
| --- | --- | --- |
| Always the parent's shard | No transactions | One shard holds everything |
| Hash of every directory | Even | With 8 shards, 7 of 8 mkdirs and renames between directories are transactions |
| Top levels only | Projects and users spread; the work inside them stays local | One deep subtree can outgrow a shard |

**Chosen:** directories at depth 1 to 3 go round all shards, from a random start for each client. Deeper ones stay with
their parent, except for 1 in 32, which cuts up a large subtree at a cost of 3% of deep mkdirs. Round robin instead of a
hash, because 8 top directories hashed to 8 shards leave about 3 shards empty.

The client learns depths from the lookups that lead to a directory, so placement costs no request. An unknown depth
counts as deep.

The choice is by reasoning; the alternatives have not been measured yet. `Client::CreateDirectory` takes an explicit
shard for that comparison.

## The directories of a parallel job

2027-01-08. mdtest gives each rank a directory at depth 4, so one shard's event loop served nearly the whole job.

| Option | Outcome |
| --- | --- |
| Spread depth 4 too | Fits this benchmark's paths and no others |
| The shard spreads siblings that come from different sessions | Also sees one rank on each machine, but two attempts of one request could get different plans |
| The mount spreads a directory if another thread made a sibling in the last 100 ms | Chosen. tar, `cp -r` and git make their directories on one thread, and keep them local |

With 64 processes, unlink became 2.5 times as fast and stat 1.5 times (`throughput-limits.md`). The costs:

- The metadata servers' CPU time for that job rose from 15 to 24 s.
- A shell loop looks like a parallel job. 200 `mkdir` commands took 1.84 s (1.62 to 1.84) instead of 1.42 (1.40 to 1.51), and
  199 `mv` commands between those directories 2.23 s (2.04 to 2.37) instead of 1.73 (1.71 to 1.92), on a loaded machine.
- Each mount's first directory stays, so a job with one rank on each machine gains nothing.

## Depths that a prefetch hid

2027-01-10. The main job's tree has 16 directories at depth 3, yet one of 12 shards got up to 45% of the files. Since [path-walks.md](path-walks.md), a mount fetches the
directories of a path in one request, and its lookups hit the cache. Only lookups and listings recorded depths, so a directory at depth 2 counted as deep, and kept its children.

The prefetch now records them too. The fullest shard had 19 to 23% of the files in three trees, instead of 27 to 45%. That is what 16 subtrees on 12 shards give.
Existing directories stay where they are. The test is `TopLevelsAreSpreadAfterAPrefetchOfTheirPath`.
