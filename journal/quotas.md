# Usage and quotas

## The problem

Nobody could tell who uses the space, or limit it. A walk over 1.5 billion files takes days, and an outside database that is
fed by a change log is always behind. The counters had to cost the main job under 3%, and enforcement could add neither a
request to a call nor a wait to the lock order.

All times below are from a 32-core machine with a load average of 65 to 215.

## Where usage is derived

`ShardState` compares each inode's old and new `Charge` when it writes or deletes the inode. No operation has counting code,
so undelete and the adoption of archive copies, which were written at the same time, were counted without any. Import wrote
encoded stubs past `PutInode`; it now goes through `PutEncodedInode`, which parses the stub's fields and builds no inode.

Files are inodes of all types, or `mkdir` would have no limit. Bytes are sizes: 85% of the data is released, and a limit on
resident bytes would make restores fail.

| An unlinked file that is still open | Verdict |
| --- | --- |
| Counts until it is collected | No. Every unlink makes an orphan for 100 ms or more, so `rm big && cp new .` would fail |
| Never counts | No. A program could write without limit to unlinked files |
| Stops counting, and counts again when it grows or has survived two of the collector's 3 s rounds | Kept |

## What the counters cost

| Layout | Store writes for a create | |
| --- | --- | --- |
| A record for each account | 3 | Not built |
| A record for each (uid, gid, project); the accounts' totals are derived in memory | 1 | Not built alone |
| The same, with the 8 records that changed last in the header, which the entry writes anyway | 0, or 1 if it evicts another | Kept |

CPU time could not resolve the difference: five simultaneous runs of `apply_bench` gave 10.1 to 11.9 us for each entry without
counting, 10.4 to 13.1 with one owner, and 11.1 to 14.3 with 1,000. So these are instructions in `ShardStateMachine::Apply`, from
callgrind, for the benchmark's 192,000 creates, renames and unlinks. The user has a limit.

| | Millions | Change |
| --- | --- | --- |
| The commit before | 6,686 | |
| `apply_bench 125 1`: one owner | 6,969 | +4.2% |
| `apply_bench 125 1000`: 1,000 owners in turn, so nearly every change evicts a record | 7,537 | +12.7% |

Applying an entry took 7.3 us in `shard-thread.md`, where the leader's thread needed 22 us for each operation. If 40% of the
operations are changes, as in the main job, that makes about 0.6% and 1.7% of the thread. This is an estimate: the main job
itself was not measured, and the second row's extra work in RocksDB's flushes is not included. The profile is flat. Its largest
items are the B-tree lookups (180 and 620 instructions for each entry) and serializing the header's records.

## Enforcement

| Design | Verdict |
| --- | --- |
| Ask a quota server in the call | No: a request for each call, and a wait |
| Grant each shard a slice of the limit | No overshoot, but a shard whose slice is used up must wait for more, or refuse a user who has room |
| The leader checks its soft state before it proposes | Entries in flight overshoot even on one shard, a new leader starts without limits, and `EDQUOT` would hide `EEXIST` from `mkdir -p` |
| Each shard stores the limits and the other shards' usage, and the state machine checks | Kept. Exact on one shard, and a failover changes nothing |

Shard 1's leader adds up the usage. The exchange sends only changed accounts, at most every 50 ms, and is an idle long poll
otherwise. It writes a log entry only if a limited account's total has changed. A new leader of shard 1 withholds totals until
all shards have reported, or 5 s have passed, because a partial sum would lift refusals.

A commit carries up to 16 MiB of acknowledged writes. Refusing only there would lose all of them, and report it at `close`, which
the shell ignores. So open, create and commit return the size that the file may reach, and the write that would pass it is
committed alone and at once.

What the tests found:

- That size was first kept with the open file. A reopen under a lease sends no request, so `echo text >> full-file` succeeded.
  It is now kept with the handle.
- The simulator failed 6 of its first 112 or so seeds: a read that flushed another descriptor's writes returned their `EDQUOT`.

## Projects

A project's id is its directory's FID, so there is no table of ids, and a rename changes nothing.

XFS answers a rename into another project with `EXDEV`. Here `mv` would then restore a tree from tape, copy it and archive it
again. So a rename moves the usage. The one-round commit prepares all shards at once, and the inode's shard cannot know the
target's project. The shards therefore only report the projects that they see; if those differ, the client repeats the rename
and names the new project. Renames within a project pay nothing.

| Assigning an existing tree | Verdict |
| --- | --- |
| The mount walks the tree | Rejected on paper. A directory that is renamed behind the walk's cursor is missed, unless such renames fail. A resumed walk has the same gap, and repeating passes until nothing has moved never ends on a busy cluster |
| A directory whose project changes gets a durable record, and its shard's leader works through its names | Kept. The record follows the FID, survives failures, and also serves directory renames and dissolved projects |

An inode on another shard than its name cannot be changed in the same entry. Sending it the project would let a delayed
message overwrite a newer one. So the message is only a hint: that shard reads the inode, then the name and its directory's
project, and changes the inode only if no rename has touched it since.

Assigning 3 million stubs in 3,031 directories of one shard took 66 s. A create on that shard meanwhile took 11.5 ms at the
median and 122 ms at most, against 5.3 and 53 ms without.

The limits of a project whose directory was removed stay in the store, at about 30 bytes on each shard. Reports omit them.

## Counting an old store

Counting in one entry would stop a shard of 200 million inodes for minutes. Instead the header has a cursor: changes below it
are counted, and each count entry advances it by 1,024 inodes. Old entries replay with the cursor at 0, and so to the same
state, without a new command version.

A shard with 3 million imported files of the released version took 26 s, which extrapolates to half an hour for 200 million. A
create meanwhile took 7.3 ms at the median and 49 ms at most. The report over its 500 users and 30 groups then took 65 ms.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/policies.md) has the contract. These are the details behind it.

### What counts

| Counter | Counts |
| --- | --- |
| Files | Inodes of every type, directories and symbolic links included. A file with several hard links counts once |
| Bytes | The sizes of regular files, as `ls -l` shows them: resident or released, holes included |
| Resident bytes | The data on the fast tier, without replication. It has no limit; tiering manages that space |

A file stops counting with its last name. If it is still open, it counts again once it grows, or after 3 to 6 s, until it
is closed. The archive copies of deleted files do not count.

### Limits

A call that would take an account above a limit fails with `EDQUOT`, also for root:

| Call | Is refused |
| --- | --- |
| `open(O_CREAT)`, `mkdir`, `mknod`, `symlink` | At the limit on files |
| `firn undelete` | If the file would exceed either limit |
| `write`, `truncate`, `fallocate` | If the file would grow beyond the limit on bytes. Overwriting and shrinking always work |
| `chown`, `chgrp`, `rename` into another project | If the new account cannot take the file. A file that the `rename` replaces makes room |
| `unlink`, `rmdir`, a rename within a project, archive, release, restore, `firn import` | Never |

A mount learns at each open and commit how far a file may grow. The `write` that would go further fails, and earlier
writes are kept. If other files have used that space meanwhile, buffered writes are discarded, and the next `write`,
`fsync` or `close` fails instead.

### Overshoot

Each shard checks a change against its own exact usage, plus what the other shards last reported. No call waits for
that exchange.

- Changes on one shard, such as the files of one directory that is not split, exceed a limit only by an import or a directory's rename. Directories that are being created on
  another shard than their parent's count once that is complete, within milliseconds.
- Over several shards, an account can exceed a limit by what it adds in 1 s, and on each shard by no more than it had
  left. The shards exchange changes every 50 ms.
- A removal makes room at once on its own shard, and within 1 s on the others.
- While shard 1 has no leader, or another shard cannot reach it, that shard keeps its limits and the last known usage
  of the others, so the 1 s is extended by the outage. A new leader of shard 1 counts a shard that stays silent for 5 s as empty.

### Projects

`firn quota set --project PATH` makes a directory a project, with or without limits. Everything below it belongs to the
project, except for nested projects: a file counts only for the nearest one. The project follows its directory when
that is renamed, and ends when it is removed; `firn undelete` brings back its files, but not the project.

The servers move an existing tree to the project in the background, while it is in use, and resume after any failure. The
command waits for that; interrupting it stops only the wait, and repeating it waits again. No timestamp changes.

| Between two projects, or into or out of one | Result |
| --- | --- |
| `rename` of a file | Its usage moves with it. No data is copied or restored |
| `rename` of a directory | Succeeds at once, and the tree's usage follows in the background. It is refused only if the target is already at a limit, so it can take the project above one |
| `rename` of a project's directory | It stays a project of its own |
| `link`, and `rename` of a file that has several names | `EXDEV`, so `mv` copies the file. A `link` succeeds if the file has a name in the target's project already |

The rename of a directory can leave a file with names in several projects. It then counts for one of them, at first for
that tree's new project. Names outside of all projects do not matter, and when the last name in its project is removed, the
file joins the project of another name in the background. For a file that had over 32 names before 0.3.0, only 32 of their directories are considered.

## Limits on resident bytes

Added with [classes](classes.md), at level 9. The limit refuses commits that add data, and a `chown` or a rename into a full account. It never refuses a restore: a read of a released file must work, and refusing only
bulk restores would need the queued bytes of each account. So restores can exceed it, and then block the owner's writes until files are released. Releasing an account's oldest files by itself would need a queue for each account, and was not built.

A write below the file's size can add resident data, by filling a hole or covering released data. So if the whole file would not fit, the size limit that the mount gets is only the account's free space, and writes beyond that offset are committed one by one.
That is slow for a sparse file that is larger than the quota, but the failing call is the `write`. Stores into a mapping of holes fail only at `msync` or `close`, since `fallocate` reserves nothing.

An independent test found three faults in the first version: appends to a sparse or released file were refused by that low limit, an unlinked file could fill its holes uncounted, and an overwrite of more than 16 extents counted as growth.
