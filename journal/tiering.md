# Tiering without a policy database

## Problem

A policy engine beside the file system keeps a second copy of the namespace, fed by a change log or by scans. At 1.5
billion files that copy is as large as the metadata and always behind it. The policy must also cost nothing for empty
files and stubs, which are most inodes, and must add no log entry to an open or a read.

None of the rejected options below was built; the reasons are arguments, not measurements.

## Queues in the shard

Each file with resident data has one key in its shard's store. `PutInode` derives it from the inode, as it derives lease
revocations, so no operation can forget it, and it is replicated and atomic with the change.

- One LRU queue would collect every tiny file at its head, and each scan would pass them again. The state machine has no
  configuration, so it cannot leave them out. There is one queue for each power of two of the size instead, and the leader
  merges those above the threshold. That is why `min_release_size` is a power of two.
- A pin is a use time in the future, so pinned files are never scanned, and nothing has to happen when a pin ends. The
  grace time after a restore is the same mechanism.
- RocksDB scans step over deleted keys, and a queue is deleted from its head. The leader keeps the lowest live time of each
  queue. A cursor that only advances would be wrong: a finished archive inserts a key with an old use time. So each entry
  reports the keys that it inserts.
- Opens go into a bounded set on the leader, and from there into the log 128 at a time. A failover loses up to a minute
  of them, which only changes the order of releases.

## Space is global, and shards are not

A fixed share of the capacity for each shard fails at once: one directory is on one shard. Shard 1 therefore collects
reports and answers each with a directive. For a global LRU order, a report lists the shard's oldest 128 candidates, and
the allocator merges them into one cutoff time.

Refusing a restore when a mover claims it would leave the scheduler mounting volumes for work that cannot start. So
admission comes before the queue that the scheduler sees. Each shard has an advance of half its share of the free space,
so that a restore normally waits for no report.

"No space can be freed" is not computed from totals, which would need counters for pinned, open and tiny bytes. It is
observed: no shard has had a candidate, an archive or an admitted restore for 3 s.

The default capacity is the size of the disks, not Firn's usage plus their free space. Free space rises only some time
after a release, when segments are compacted, so the latter would shrink while the policy works. Movers measure it,
because the lock order forbids a metadata server to wait for a data node.

The first version admitted every restore while the capacity was unknown. Reading it again showed that each failover of
shard 1 would then have admitted a whole backlog irrevocably. A shard now admits 4 GiB until it knows.

## Slowing writers

A delay of the commit on the server would exceed the router's 1 s attempt timeout and be repeated. The commit's response
carries a rate instead, and the mount paces `write`. A rate of free space divided by a fixed time would not bind until a
tier of petabytes is seconds from full, so it is also capped by the archive's bandwidth.

## Names

An inode has no names, and a parent pointer in every stub would cost 1.5 billion times. The client remembers the last
lookup of each file in a small table and sends it along. The inode keeps that hint only while it has unarchived data or an
action. `firn hsm queue` checks each hint with a lookup before it prints a path.

Whether a request runs is not an attribute: each claim would then revoke the leases of a file that the main job stats.
`firn hsm state` asks for it separately.

## Results

384 MiB in 4 MiB files went through a tier of 128 MiB and were read back right, in 27 s with a mount latency of 100 ms
and a grace time of 1 s. The machine was heavily loaded, so that time is no benchmark. The effect on the main job has
not been measured.

The simulator's first high watermark, eight of the largest writes, gave only 52 releases by policy in 120 seeds. With two
writes, and a slightly larger share of seeds, there are about 650 in 300.

Of the Lustre behaviours, one needed a fix apart from the new flags: archive and release were accepted on a read-only mount.

## `ENOSPC` while archives were about to free space

Four writers put 130 files of 3.7 MiB through a tier of 200 MiB, with volumes of 32 MiB and mounts of 2 s. 74 files failed.
The rate limit alone cannot prevent that: it has a floor for each mount and delays a write by 0.5 s at most. And an archive
batch was 200 MiB, so its first file was releasable only after six mounts.

A batch now ends at the size of a volume. A commit that does not fit gets `SPACE_PENDING`, and the client repeats it for
up to 8 s from the sealing of its batch, which keeps every `write` and `fsync` inside its own deadline. Its size counts as demand,
so that a tier below its high watermark frees space for it too. The shard answers `NO_SPACE` at once if nothing can be
freed or the archive is stalled. With both changes the same run had no error; the slowest file took 2.4 s (loaded machine, one run).
Holding the commit on the server was rejected for the reason above: the router would repeat it.

That left the default configuration, in which the disks are the limit: with data disks of 300 MiB, 107 of 200 files still failed.
The measured capacity included the disks' reserve, so the high watermark was 7 MiB below a full disk, and a refused chunk
failed before any shard was asked. The capacity now excludes the reserve, and a client whose chunk is refused asks its shard
whether space is being freed. Then none failed, and the slowest file took 3.2 s.

## Limits on pins

One user with read access could pin the whole tier for 30 days, and nobody could see who had. A pin now has an owner, and each
shard keeps durable totals by user, derived in `PutInode` like the queues. A pin must now end with a log entry, so pinned
files have a second key in a queue ordered by the end of their first pin.

The limits are global. A share for each shard fails as it does for space. Checking against the last directive fails too: a
recursive request reaches all shards within one report interval, and each would grant the whole limit. So a leader reports a
request as pinned before it proposes it, and waits for the answer. Of two concurrent requests at least one sees the other.
The remaining allowance goes into the log entry, because the state machine has no configuration. The price is up to two
report intervals of 50 ms for each batch, and that a request above the limit may be granted less than the limit.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/policies.md) has the contract. These are the details behind it.

### The policy

| Usage of the fast tier | Archives | Releases | Writers | Restores |
| --- | --- | --- | --- | --- |
| up to the high watermark | files unchanged for the quiet time | none | full speed | admitted |
| above it | also every closed file, at once | least recently used first, over all shards, down to the low watermark | slowed | only for blocked readers |
| full | the same | the same | wait up to 8 s for space, or `ENOSPC` | wait for space, or `ENOSPC` |

Usage is Firn's resident file data plus admitted restores, without replication. The default capacity is the usage at which
the first data node's disks reach their reserves of 1 GiB, as measured every second. That is a third of all disks, or less if the nodes or
failure domains are too few or too uneven. `firn status` shows both. Neither it nor `df` shows more available space than the disks have, so other data on them counts as used in `df`.

Disk space that the usage omits counts toward the watermarks too: partly overwritten chunks, removed chunks in shared segments, and
those that a recovery retains. While only that space exceeds the high watermark, the policy passes over the files whose chunks
would be retained as well.

The policy never releases a file that is open, pinned, restored within the last minute, or flagged `norelease`. It releases files under
`min_release_size` (64 KiB) only while the larger ones cannot bring the usage below the high watermark. Its releases pass the same checks as `firn hsm release`. While an archive node does not answer, it passes over the
files that have a copy there. It does not archive files without data, or files
flagged `noarchive`. After a failed or cancelled archive it tries again
a minute plus the quiet time later.

A write, a restore or an open counts as a use. Opens are recorded in batches, to about a minute. For a file under `min_release_size` only
those count that update its `atime`.

### Writers

Above the high watermark, writers are slowed so that the archive can keep up. Together they start at the archive's write
rate, or less if that would fill the tier before the first release. The rate falls with the free space, to 1 MiB/s for each
mount. That delays one `write` by 0.5 s at most, whatever its size.

Data that does not fit waits up to 8 s for the policy to free space, and then fails with `ENOSPC`. It fails sooner if
nothing can be freed: no file can be archived or released, no mover runs, or too few archive nodes
answer. If other data has filled the disks, it fails after their next measurement.

Concurrent writers stay within a configured capacity, because each shard commits only into a share that the first shard has granted it.
A commit that needs a larger share waits for it, up to 2 s on a nearly full tier. While the first shard does not answer, each shard goes by the
others' last known usage, and together they can exceed the capacity.

### Restores

A restore starts only once the file's released bytes are reserved. Blocked readers are admitted first, then the oldest requests.
A restore that does not fit makes the policy release other files.

| The first waiting restore | Then |
| --- | --- |
| is larger than the capacity, or has not fit for 3 to 6 s beside the data that the policy may not release | It fails with `ENOSPC`, as does its reader. |
| fits beside that data only above the high watermark | It is admitted there, also without a reader. |
| has waited for 3 s | Smaller restores with a blocked reader pass it. |
| has waited for `restore_grace_time` plus 15 s | None passes it for as long again, so that it does not starve. Then all smaller ones do for that long, and so on. |
| waits for releases that need a silent archive node or shard | All smaller restores pass it. |

Above the high watermark, a restore whose copies are all on silent archive nodes gives up its reservation until one of them answers.

Programs that read a series of files get them ahead of time. When a mount reads two consecutive released files of a
directory in the order of their names, it also requests those of the next 32 files that are on the same volume. They
total at most 64 GiB, or 1/16 of a configured capacity.

### Pins

```sh
firn hsm restore -r --pin 3d /mnt/firn/cmip6   # restores, and keeps the files resident for three days
firn hsm state /mnt/firn/cmip6/tas.nc          # resident,archived,pinned:alice
firn status /mnt/firn                          # Pinned  1.2 TiB: alice 1.0 TiB, bob 204.8 GiB
firn hsm unpin -r /mnt/firn/cmip6
```

A pin needs only read access. It runs from the request, covers resident files too, and lasts 30 days at most. Each user has
a pin of their own on a file, which a later request can extend. `firn hsm unpin` removes the caller's pins, and all pins if
the caller is root. `firn hsm release` ends all pins of a file. They outlast a rewrite of the file, and a restore that fails.

For a job's input, use a staging request. Its pins count toward the same limits, but end only with the request.

| Limit | Default | Counts |
| --- | --- | --- |
| `pin_limit_percent` | 50% of the capacity | Each file once that has a pin or a user's flag |
| `user_pin_limit_percent` | 25% | The files that one user has pinned, and that user's files with a user's flag. Root is exempt. |

A file whose pin would exceed a limit is neither pinned nor restored, and the command exits with 1. The other files keep their
pins. `--dry-run` reports the same. If a file grows beyond a limit, the write succeeds and the pin ends, unless it is root's. Over several shards,
growing files can exceed a limit by what they gain in 1 s.
