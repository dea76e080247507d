# Cross-shard transactions

**One step language.** Create, link, remove and rename compile to four kinds of step. A local operation and each half of
a distributed one run the same check and apply code, so POSIX rules are written once and cannot differ by placement.

**Errors are deferred.** The first draft let a participant vote no. Counterexample: `rmdir d` looks up `d` (empty), then
someone renames `d` away and fills it; the inode's shard, being lower, answers ENOTEMPTY, which was never true of that
name. Now a failed check is recorded with a precedence, the intent is taken anyway, and the last shard reports the most
basic error (here: the name changed). The answer is then true at one instant, and the same for any placement. A failing
transaction costs as much as a successful one.

**A repeated prepare.** The router retries after 1 s, and a prepare can take 3 s behind a dead client's lease. Without
deduplication the repeat would wait for its own first intent until the deadline. Prepares are matched by
`(transaction, part)`. A duplicate that arrives after the commit does make a new intent, and with "commit by transaction
id" a link count would then change twice. So a decision names intents by their log index, and any other is aborted.

**Presumed abort needs no log entry.** A transaction id holds the leader's term. Only that term can propose the
decision, and a later leader has applied all of it, so "not running here and no record" is final.

**Errors go through the log too.** A retry of a request that succeeded would fail its checks (the name is gone). Only the
log knows whether an earlier attempt won, so even validation errors are log entries.

**Order of the move lock.** It lives on shard 1 as an intent of its own, taken before anything else. The walk to the root
then reads parent pointers that no one can change. For a lock that is held for over 2 s, see `bugs/dead-shard-holds-move-lock.md`.

## One round for files

Added after the first measurements (`main-job-speed.md`): the kernel holds its mount-wide rename lock for the whole
cross-directory rename, 3.5% of the main job's calls, so two or three log rounds in sequence set the p99 of everything.

The idea is that of CockroachDB's parallel commits: a transaction is committed once all its intents are durable, and
the decision record only says so afterwards. What had to be worked out here:

- **Recovery needs no fence.** The usual protocol makes a missing intent impossible forever before it aborts, with a
  durable record on the participant. Here the old leader checks its Raft read lease after the last vote and before the
  reply. If the lease holds, no later leader has asked yet, so every later one finds all the intents. An intent that
  lands late is aborted by the existing Resolve.
- **An abort is logged first.** Until the staged intent has ended, a later leader may commit, so the other intents are
  released, and the slow path is started, only after that entry.
- **No waiting, so no order.** Any conflict or failed check falls back to the ordered protocol, which also picks the error.
- **Not for link.** On a full disk a retry of a link is answered by an entry that ignores intents, and could store
  ENOSPC for a request that recovery then commits. Not for directories either: their dentries need the revocations in the reply.
- The price: one more entry on the coordinator, and the names stay locked for up to two rounds after the reply.

The simulator found one bug at once (a rename between two links of one inode has no step on its home shard: a null
dereference). Its oracle had to change: it took the stored reply as the moment of application, and now takes the last
intent, for transactions whose decision it later sees. "Acknowledged before it was applied" and "applied twice" are
still checked against that moment.

Two planted bugs: "recovery always commits" failed seed 25. "Recovery always aborts" passed 800 seeds, because the
decision must be lost within a fraction of a millisecond of the reply. A scripted test that drops that entry catches it.

`specs/parallel_commit.pml` models this path with three coordinator terms, a deposed leader that keeps running, a
participant's failover, a repeated prepare and the client's retry. It found nothing: 1.3 million states in 3 s. Each of
nine variants fails, among them a reply without the read lease and an abort that is not logged first. The first draft gave both participants
every fault and let aborts arrive late, and had not finished after 30 million states. Aborts now arrive at once or never,
which loses no case because they name an intent by its index, and only one participant has a cache and a failover.

### Second reading of the simulator's changes

An independent review, by a model that wrote neither the commit protocol nor its checks.

| Change | Was the old check wrong? | Verdict |
| --- | --- | --- |
| The last intent is the moment of application | Yes: the reply now precedes the stored reply by design. | Accepted. The moment counts only if a decision follows, so an acknowledged change that is aborted, or committed twice, still fails. **But a check was lost with it:** the decision's inode versions no longer named the call as their cause, so a `stat` after an acknowledged rename or unlink could have returned older times unnoticed. The cause is restored, and 300 seeds pass. |
| The order check skips `no_wait` prepares | Yes: they are unordered by design. | Accepted. Such a prepare waits for no intent, and yields to waiters for at most 100 ms. The check trusts the flag, but the bound on calls covers that: with a planted bug that lets them wait, seed 28 failed with a rename of 5 s. |
| The history is checked once no intent is left | Yes: the last decision may still be in flight. | Accepted, and stricter. It changes no call's interval, and an intent that outlasts the timeout is a violation. |

In both protocols only the coordinator's inodes have a cause. The freshness of a participant's times rests on other
calls having seen them.

## Fairness of the directory-move lock

The oldest call gets the lock. If its names
have changed while it waited, the client looks them up and retries without losing its position. From the second retry on,
the shard reserves the lock for that call for up to 150 ms, so other moves cannot starve it. A call first asks for the lock
once the shards that it needs have answered, so that it does not hold the lock while it waits for a dead one. The lock is
exclusive for 2 s. After that other moves proceed, except those into the holder's directory or below it, which wait for its decision.
