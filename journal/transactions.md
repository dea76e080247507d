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
then reads parent pointers that no one can change.
