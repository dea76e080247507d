# Times and privilege bits of buffered writes

## Problem

A write is buffered and committed up to 2 s later. The client showed the time of the write, and the shard then stored
the time of the commit. So `mtime` moved at `close`, by 1,000 ms in a test that slept for 1 s, and a program that
compares `fstat` with a later `stat` saw a change that nobody had made.

xfstests generic/683 to 685 showed that `fallocate` kept the setuid bit. Three more faults were of that kind: a setgid
bit without group execution survived a stranger's write, a write counted as its opener's, and root's write replaced
another user's credentials in the same batch.

## Whose clock

| Option | Against |
| --- | --- |
| Commit before each `fstat` of a dirty file | A round trip for a call that libraries make after most writes, and it can block. |
| Send the age of the write, subtracted from the shard's clock | Immune to skew, but the result differs from the shown time by the network delay. |
| Send the writer's time (chosen) | A skewed or late commit could leave `mtime` unchanged or move it back, and `make` and `rsync` would miss the change. |

So the shard bounds the time: later than the previous write's, and at most 1 s ahead of its own clock. The client applies
the same function until the commit. The lower bound is `min(mtime, ctime)`. With `ctime` alone, a rename between the
write and the close would move `mtime` again; with `mtime` alone, a future time from `utimensat` would never go away.

## Stored log entries

The new rules for the privilege bits change what an existing command does, and a replica that replays an old entry must
reach the same state as one that applied it before the upgrade. A flag in each request would have needed three flags.
Instead the leader stamps each entry with a `CommandVersion`, which costs 2 bytes.
