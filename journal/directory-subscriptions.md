# Fewer requests under the kernel's locks

2027-01-08. The kernel looks up each name before it creates, renames or removes it, and holds the directory's lock, and for a
move the mount's rename lock, during that round trip. A prototype without real messages gained 22 to 28% from local lookups in
the 16 busiest directories.

Counts are from `campaign` on 4 mounts with 4,000 files, from the mounts' RPC metrics. The machine had a load average of 50 to
300, so counts are reliable, but timings taken there are not, and the rate that a run achieved varied.

## What an operation sends

| Requests for each operation | Achieved rate | Lookups | Inode reads | Polls | Mutations |
| --- | --- | --- | --- | --- | --- |
| Before | 5,400/s | 1.33 | 0.08 | 0.27 | 0.4 |
| Before | 8,700/s | 1.21 | 0.10 | 0.37 | 0.4 |
| Subscriptions, alone | 6,900/s | 0.96 | 0.08 | 0.65 | 0.4 |
| Longer path leases, with subscriptions only to unshared directories | 8,700/s | 1.02 | 0.07 | 0.36 | 0.4 |
| Both | 8,500/s | 0.68 | 0.09 | 0.80 | 0.4 |
| Both | 13,600/s | 0.52 | 0.09 | 0.93 | 0.4 |

A poll is one delivery of revocations with its acknowledgement. Handles and sessions add no requests: closes travel with polls.
Subscriptions leave the number of requests about the same. They move half of the lookups out of the locks, into polls that
run while the change replicates.

## Subscriptions

| Option | Verdict |
| --- | --- |
| Answer "absent" without asking, and let the create find out | FUSE does not say what a lookup is for, so `stat` would be wrong |
| Lease the absence of a range of name hashes | A range that answers a share of one mount's lookups is revoked by the same share of the others' creates |
| Push each change after its commit | Adds a round trip to every change, under the same lock |
| Announce added names when the entry is proposed; the client keeps a superset | Chosen. The acknowledgements overlap the commit, and a removal or a failed create needs no message |
| Also push the new entry with leases, in the next poll response | Chosen. Announcements alone would cost 3 polls for one saved lookup. The pushes need no message, and save the lookups of the stats, the rename and the unlink that follow |

The start of a subscription cannot wait for a moment without intents or entries in flight, since a busy directory has none. So
the first hashes include the names of both, and nothing is announced at application. `specs/subscriptions.pml` checks this.

The cost grows with the number of writers and the gain does not, so the client keeps a balance and cancels above 5
announcements for each saved lookup. Four mounts with equal shares have about 3. The subscription starts after 8 absent names
in a second: with 2, lookups fell only from 0.96 to 0.93, and polls rose from 0.65 to 0.78, in a run that achieved 5,600/s.

This replaces the mechanism of `own-directories.md`, which is the case without announcements. It now also covers directories
that the client did not create, such as those that an interpreter or a compiler searches.

On the loaded machine, with 20,000 operations a second offered, three alternating runs decided nothing about speed:

| Shared directories | Achieved, operations a second | The mounts' CPU time for each, us |
| --- | --- | --- |
| Not subscribed | 7,200; 11,600; 16,300 | 170; 141; 138 |
| Subscribed | 7,900; 11,100; 12,800 | 161; 162; 156 |

That machine was short of CPU time, which subscriptions do not save. They can gain only where the kernel's locks are the limit.

**A mistake, found by reading.** An unacknowledged announcement was first dropped when the subscription would have expired, as
a revocation is. But a subscription can be renewed without new hashes while the announcement is lost. It is now kept for a
session lease longer.

## Path leases

At 5,800 operations a second, 40% of all lookups fetched a directory that the mount had seen before, because a cold directory's
lease of 3 s had ended. A path through several of them pays those round trips one after another. Once the session lease bounded
every wait (`slow-clients.md`), a long lease cost nothing in a failure. So the name and permissions of a directory are leased
for 12 s from their second lookup. A longer `lease_duration` for everything would also keep leases on files that are gone
before they are reused, and at a million operations a second would reach the shards' cap.

## Crowded directories

With 3,000 library clients in one directory at 10,000 operations a second, nearly every lease on a file was revoked unused.

| Rule | Revocations for each 1,000 log entries | Leases held |
| --- | --- | --- |
| Before | 760 | 37,000 |
| No lease at a first lookup of a file that changed in the last 3 s | 700 | 24,000 |
| No lease at a first lookup while the directory changes. Chosen | 26 | 3,000 |

The first rule was a wrong guess: among 24,000 files most are older than 3 s. Both apply only above 16 clients, and never to a
name that the client has seen before, so files that are reread keep their leases.

A mount without a lease would need a second request for each `stat`, because the kernel asks for the attributes after a lookup
with a timeout of 0. So it gets a lease of 10 ms, which the mount uses and the kernel does not. For that, the margin of 100 ms now
applies only to what the kernel caches. With 4 mounts a quarter of the leases are reused, and by estimate the rule would
gain nothing.

After these changes and a hash index of the sessions, leases and sessions take about 2% of the samples of the shard's thread in
that load.

## On an idle machine

With subscriptions to shared directories the main job made 83,000 lookup RPCs instead of 147,000 in the same 6 s, and its median
at 30,000/s was 1.1 to 1.3 ms in three runs, against 1.3, 37 and 209 ms without (`request-path.md`). They stay on.

Later the pushed entries and the subscriptions to shared directories were removed: see `contended-directories.md`.
