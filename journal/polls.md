# Polls that grow with clients times shards

2027-01-07. Each session polled its shard once a second: 144,000 requests a second for 3,000 clients and 48 shards. A poll
delivers revocations and keeps the session alive, and neither needs that rate. Only its third job does: noticing a silent
leader, so that the next one need not wait for the client's leases to expire.

| Option | Verdict |
| --- | --- |
| One channel for each client and node | Halves the polls at 2 shards a node, and needs a thread handoff for each revocation. Not built. |
| No poll without a lease or handle | A session that is used once a second always holds a lease of 3 s. Not built. |
| Learn of new leaders from one poll of the map's group | That group's leader can be the silent one. Not built. |
| Longer polls where there are many sessions: 4 ms for each, between 1 and 5 s | Chosen. Up to 250 sessions nothing changes. Beyond, a silent failure costs up to one lease duration, as one dead client does anyway. |

A long poll must not start the transport's detection of silence, or keepalives would replace the polls. The acceptor also
sent a keepalive for each request on a connection that had been quiet for 0.5 s, which at this rate is every second one.

3 nodes with 3,000 clients have as many sessions for each node as 24 do. At saturation, in 1,000 even directories:

| | Polls a second on each node | Operations a second, by step |
| --- | --- | --- |
| Admission control only | 8,200 | 41,500 |
| Without the needless keepalives | 8,200 | 39,000 to 48,000 |
| Also longer polls, and a time slice of 4 ms (not measured apart) | 5,000 | 46,200 and 46,500 |

The remaining polls mostly acknowledge revocations. In 8,000 directories, where fewer leases are revoked, there are 1,600
to 2,000, or 0.14 for each operation.

**The wrong guess** was that polls caused the 55% of linear. With them cut, 24 nodes reached 202,000 and 224,000 in the
same workload, against 248,000 before, on other machines. See scale.md for the cause.

The 0.27 polls for each operation of the main job on a few mounts are revocations too, and this does not change them.

(A silent failure has since come to cost 1 s instead of a lease duration; see failover.md.)
