# Leases: what a reply has to wait for

The rule is "commit first, revoke second, delay only the reply". Writing it down raised four questions.

**Which later replies wait?** First idea: a read waits for unacknowledged revocations of the key that it reads. Wrong.
Rename `a` to `b` while client H holds a lease on `a` only. Nobody holds `b`, so a third client would see `b` at once,
and H would still see `a`: both names. So the unit is the log entry: all keys that an entry changed are pending until all
of its revocations are done. It must also be transitive: an entry that read or changed a pending key inherits the wait,
or its reply reveals the first one.

**How to keep that linear?** Behind a dead client, a directory with 10,000 changes a second has 30,000 pending entries,
each overlapping all earlier ones through the directory's times. Each key therefore remembers only its latest pending
entry, which depends on the one before. Completion and destruction both walk that chain without recursion (the unit test
uses 100,000). Changes of different names no longer form such a chain; see `slow-clients.md`.

**Should a read wait and then read, or read and then wait?** Waiting for a quiet moment starves `stat` of a busy
directory, where some change is always pending. So a read takes its answer at once, grants no lease on pending keys, and
only its reply is delayed. Intents are different: the state under an intent may already be wrong (the transaction was
acknowledged elsewhere), so there the read does wait first, and new prepares on that inode yield to it for up to 100 ms.

**The requester's own leases.** `unlink` comes right after the kernel's `LOOKUP`, so the unlinking client nearly always
holds a lease on the victim. Revoking it through the poll would add a round trip to every unlink, and for directories the
kernel invalidation would block on the lock that this very call holds. The requester's revocations therefore travel in
its reply and are acknowledged with any later request. If anyone else starts waiting for that entry, they are also sent
through the poll.

Considered and dropped: Lustre-style early cancel (the client surrenders its leases in the request). It races with
grants that are still in flight to the same client, and needs the client to predict which keys the server will change.

(Later, for speed, a file's leases came to be revoked through the poll while its rename or unlink replicates; see
`main-job-speed.md`. The reply still carries the requester's other revocations.)

Expiry is a list ordered by time, not a queue of grants: with a long lease duration a queue would keep one
stale record for each of millions of unlinked files, and lease state must stay bounded.
