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
