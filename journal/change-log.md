# The change log

2027-01-10. "Who deleted this?" had no answer. Each acknowledged change should appear once, with the path that it had then, at under 5% of the main job.
Only the chosen options were built; the other verdicts are from reasoning.

## Which shard records a change

A rename can involve four shards. Every operation has a step on its inode's shard, and an inode never moves, so that shard records it. That gives one record, and one order for each file.
The parent's shard would have needed no names in the transaction, but a write and a rename of one file would be in two logs.

A one-round commit is acknowledged before its intent ends, and a write does not wait for that intent. Appending at the end of the intent would put the rename after that write. So the intent
reserves its sequence number, an abort leaves a hole, and a reader first waits for the intents that exist.

## Order and cursors

| Option | Verdict |
| --- | --- |
| One log on one shard | A second commit for each change, and one thread for all |
| A hybrid clock, with the time as the cursor | Short cursors. But a reader must first commit a lower bound on every shard, or `clear` drops a record that arrives with an earlier time. And one clock that has once been a year ahead moves all shards there |
| **A sequence number for each shard, merged by wall time** | Chosen. A cursor has about 5 characters for each shard. No clock can lose or repeat a record |

Clocks still decide the order between shards, and with it a path if a directory above is renamed within their offset. An exact order would need two rounds over all shards for each directory rename,
so that one dead shard would stop them all.

A reader asks each shard for its end twice. With one round, a create could be acknowledged just after its shard's end was read, and a later rename of its directory just before the other's. The consumer would clear the
rename, and the create would get the new path in the next read.

## Paths

A record has only its directory and name, and that of a write has neither. A path is the one that the log has left at the reader's cursor, so it needs no times:

1. The first later record that removes a name of the inode has that name. An index by FID finds it.
2. Without one, the present name is right. It is the inode's name hint if the entry confirms that, and otherwise the directory is searched and the log is asked again.
3. The reader keeps the names, and updates them from the records that it passes. So a file that is created and then written costs no request.

Storing the name in each write would have cost the main job a search. Reading the log backwards needs no index, but memory for every rename and removal in it.

**A gap is global.** A dropped record of one shard can be the rename of a directory above another shard's files. So the reader skips all shards' records up to the time of the gap. For the same reason the cursors are stored on one shard:
a `clear` that reached only some would take away what the others' paths need.

## When logging starts

The first shard tells the others. A new shard can get a directory before that message, so a transaction from a logging shard enables the log of a shard that has no inode yet. Any other shard that starts late marks a gap.
A transaction that was planned just before the registration has no record, even if it commits after it. Its call overlaps the `register`.

Records are dropped a quarter of the limit at a time. Dropping one for each new one would overtake a reader at the gap again and again.

## Cost

The main job at 6,000 operations a second on 32 cores, in steps of 6 s, without a restore (`bench/time_queries.py`):

| p50 / p99 in ms | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| No consumer | 1.32 / 5.32 | 1.28 / 5.18 | 1.28 / 5.65 |
| One consumer | 1.41 / 7.47 | 1.21 / 5.08 | 1.43 / 6.23 |

The median rose by 4% on average, and the rounds differ by more than that. **So the bound of 5% is neither shown nor refuted**; the held rate was not measured. `read --json` printed 32,000 records in 0.45 to 0.50 s.

## What a second reading found

Single runs on real processes, at a load average of 100 to 300. Eight clients on two mounts made 22,232 changes during 8 kills and pauses of metadata nodes and the addition of two shards, while a consumer read and cleared:
each had its record and its path. All faults below came from reading.

| Fault | Before | Fix |
| --- | --- | --- |
| An `fallocate` within the size changes the times and no `data_version` | No record | The state machine logs it as a `write`, as it does a truncation to the same size |
| Equal `chmod` calls on a split directory share one transaction | 118 records for 150 calls | The entry that stores the shared reply has the record |
| Step 1 of the search for a path read all later links of a file in one go, and compared each with all before it | 30,000 links stopped the shard for 2.4 s | The shard returns pages of records, and the reader follows them. Yielding inside the request was rejected: it could outlast every attempt's timeout. The longest call beside it then took 0.04 s |
| The reader took each new link as the file's name, and forgot it at any unlink | 2,000 rounds of link, unlink and `chmod` took 7.7 s to read, which is quadratic | It keeps a name until that name is removed: 0.1 s |
| A `deregister` whose reply was lost | "There is no such consumer" | It looks the consumer up first |
