# Paused and slow clients

2027-01-08. A paused mount that cached one name stalled every call in that directory for 3 s. A mount that sent 500 ms late
left the others 17% of their rate, and one that lost 30% of its packets 37%. There were three separate causes.

## The wait was the lease, not the session lease

A client stops using its cache 1 s after the shard's last answer, but the shard did not track that time, and waited for the
3 s of the lease. It cannot simply stop waiting after 1 s: the client's next request would renew the session lease and make
the revoked lease usable again.

| Option | Verdict |
| --- | --- |
| No renewal while any revocation is unacknowledged | A busy mount always has one, so it would never have a cache |
| The renewal names a revocation sequence, and the client applies it once it has received all up to that | Needs gapless sequences, but the shard forgets a revocation when its lease expires |
| Drop the whole cache when the session lease lapses | Every quiet second would cost a client its cache |
| The session lease runs from the oldest unacknowledged revocation instead of from now, and is not renewed at all once a change has gone ahead | Chosen. It needs no new message and no change in the client |

A side effect: a change never waits for a client that has been idle for 1 s. `specs/session_leases.pml` checks the rule, and
finds a counterexample without either half of it.

## All calls of a directory formed one chain

Every create changes its directory's times and listing, so each waited for the one before, and so for the paused client's
name. The path walk waited too, because the lookup of the directory returned its times.

Changes of different names commute: nobody can observe their order, because a read of the times or the listing waits for
all of them. What a create needs from an earlier unlink is only that the unlink's revocations *of the directory* are
complete, since that took those leases out of the table. Those revocations are now counted apart. A change of the
directory's times that does not commute, such as `utimensat`, still orders everything before and after it.

**"Nobody can observe their order" was wrong,** and one simulator seed in 1,600 showed it. A listing takes its result at once
and is delayed with the pending rename that it shows. A later rename in that directory then returned, and the slow holder
still used the first one's old name: no order explains the listing. The first model missed it because it checked only
staleness. Now a reply that is delayed registers what it read, and a later change of those keys waits with it. That also closes
an older gap, for a failed rename between two directories. Recomputing the listing instead could starve it.

A second seed showed that the old chain had hidden another gap. Two creates with the same timestamp left the second without a
change of the times, so it did not wait for the first's revocation of them. Each write of a directory now counts as one.

A key therefore has a set of pending changes instead of a latest one. A reader replaces the set by one change that succeeds
all members, which keeps the work linear. A lookup for a path walk now reads only the permissions of a directory.

With a paused mount that caches one name, which another mount unlinks (one run on a loaded machine):

| Seconds | Before | After |
| --- | --- | --- |
| The unlink | 3 | 1.02 |
| `stat` of another name | 3 | 0.00 |
| Create of another name | 3 | 0.81 if the paused mount also caches the directory's times, as after its first lookup; otherwise no wait |

## A slow client kept getting leases

Each of its leases costs the next writer a slow round trip. The old rule refused leases only while an acknowledgement was
1.5 s overdue, which a client that is 500 ms late never is.

| How to tell that a client is slow | Verdict |
| --- | --- |
| By the delay of its acknowledgements | A healthy mount's acknowledgement can wait 1 s for a kernel lock. And without leases there are no acknowledgements, so recovery could only be tested at the other clients' expense |
| By the client's own measurement | A paused client measures nothing |
| By probes that need no kernel work, started by a late acknowledgement | Chosen. Healthy and idle clients get no probes |

5 late checks of 32 make a client slow, so that one scheduling delay does not. It recovers after 32 timely ones: at 30% loss
that happens by chance once in 90,000 tries. Under overload every probe would be late, and removing all caches would add to
the overload. The first guard paused the checks while the shard's queue was long, and ignored the verdicts if most clients were
slow. It failed on separate machines: a slow or cut-off server named 400 to 900 of 3,000 healthy clients, because only clients
with a revocation are probed, and those were never the majority. Now the time from each poll response to the next poll measures
all sessions without a message, and while most are late every verdict is dropped.

## Clock drift

Raft's read lease tolerated a 15% difference of clock rates, as documented, but leases only 6%. Either the server waits 18%
longer or the client uses 15% less. The client does, because the server's wait is on the path of every failover. The price is
that the kernel's caches last 0.75 s instead of 0.9 s after a session's last request.

## Result

Three mounts cycle through create, stat, rename and unlink in 8 directories, paced at about 950 calls a second, while a
fourth keeps looking up the same names and directories. Calls a second of the three, in successive periods of 3 s from the
start of the fault; one run each on a loaded machine:

| The fourth mount | Before | After |
| --- | --- | --- |
| Sends 500 ms late | 258, 401, 406, 373, 485; slowest call 2.9 s | 695, 978, 977, 965, 989; slowest call 1.02 s, and 0.04 s after the first period |
| Loses 30% of its packets | 512, 422, 457, 582, 569; slowest call 3.1 s | 813, 983, 960, 976, 971; slowest call 1.09 s, then 0.03 s |
