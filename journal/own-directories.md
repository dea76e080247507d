# Absent names in a directory of one writer

2027-01-07. The kernel looks up a name before it creates it, so a create took two round trips to the shard. mdtest, tar,
`cp -r` and git all fill directories that they have just made, where the answer is always "absent".

| Option | Outcome |
| --- | --- |
| The existing LIST lease | Covers only names that were asked for before, and the client's own create revokes it |
| Fetch the listing of any directory in use | Costs a listing per lease, and in a shared directory each create would wait for all other mounts |
| Start from the empty directory, and keep LIST across own changes | Chosen. It costs nothing in a directory that the client did not create, and one revocation when a second writer appears |

The client stores a hash of each name before it sends the change, so the set is a superset whatever the outcome. The
shard still sends the revocation, marked as kept, instead of skipping it. Everything else that LIST covers is thus
dropped as before, and a change that arrives by another way (a transaction's other shard, an earlier request) ends the
knowledge without any code for that case. In the unit test, 100 creates over 10 s make fewer than 10 lookups.

The first version passed 600 seeds and gave a wrong answer in one of the next thousand. Renewing an old entry of the
`ExpiringMap` evicted it first, and so replaced its names with an empty set. The planted bug that ignores revocations
fails seed 2.

By itself, it raises the creates of mdtest with 64 processes from 23,500 a second (21,200 to 29,400) to 33,300 (31,300 to
34,800): three alternating runs on an idle machine.

(Subscriptions have since replaced this mechanism; see `directory-subscriptions.md`.)
