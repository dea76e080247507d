# The coordinator's records

2027-01-07. The problem: every race between a restore and another change must have one outcome, the inode must stay
small, and nothing may cost time in proportion to the queue.

**One record for each inode, with two ids.** An archive of a partly released file needs a restore first, and a reader
may join that restore while `hsm archive --wait` waits for the whole. Two linked records would need a consistency rule
in every transition. One record with `restore_id` and `archive_id` makes "at most one running action" true by
construction. It also showed that a restore can never meet a running archive: an archive runs only on a resident file,
and a file with an archive in progress is dirty, so it cannot be released.

**Failures are stored in the inode.** The first plan was a table of recent outcomes in the leader's memory. A failover
would then turn "cancelled" into "unknown", and each waiter would have to read the inode. Now the last failure of each
kind is a field that the next success clears, so it costs nothing for a healthy file.

**An archive pins no layout.** A content change ends the running attempt in the same entry, so a copy that completes is
of the current content. A compaction replaces chunks but not content; the mover then fetches that range again.

**A bad copy is a completion, not a retry inside the mover.** Reading the other copy at once would mean waiting for a
second drive while holding the first, or one mount for each bad file. The shard drops the location from the action,
which then is ordinary demand for the other volume.

**Purge records are keyed by log index, not by due time.** With due times as keys, a new record can sort before the
purger's position, so it must scan from the start, over RocksDB's deletion markers of all finished records. Two queues
in log order allow an exact cursor, and keep `purge_delay` out of the replicated state machine.

**A completion describes its chunks by runs.** Nonces are consecutive from a random start, so a file without holes needs
the same few bytes at any size. The first swap scanned the layout once for each chunk, and each scan stepped over the
deletion markers that the release had left: quadratic in the file's size. This was found by reading, not measured. It
now scans once.

## Cost, and what is left

With no archive delay, 60,000 files of 1 KiB restored at 10,000 to 16,000 a second, on a 32-core machine at a load
average of 50 to 150 from other jobs. The target is 50,000. A restore is three entries (request, claim, completion) with
11 writes and about 10 reads on each replica. In a profile of archives, releases and restores, RocksDB's `Get` had 27%
of a metadata server's samples and `Write` 25%, nearly all in the memory table's skip list.

Raising a claim from 64 to 256 actions (four entries that replicate together) should remove the limit of one entry for
each round trip and volume. It gave no measurable gain: 11,700 to 14,300 a second at a load of 147, against 10,200 to
15,900 at 68. It needs a run on an idle machine.

Not tried: `PutInode` reads the inode a second time (7% of the samples); the leader reads each changed action again
instead of taking it from the entry's effects; the temporary file record repeats what the action record says.
