# Split directories

2027-01-10. One directory was one shard, and so one thread: 3,000 library clients reached 32,000 operations a second in it, however many
cores the cluster had. [The design](../docs/design/architecture.md#split-directories) gives a directory hidden partitions on other shards, once, and moves no name.

## Decisions

| Question | Chosen | Alternatives |
| --- | --- | --- |
| Do names move? | No. A Bloom filter of the earlier names keeps them on the directory's shard | Moving them means a migration of entries, leases and intents, and leaves each moved name remote from its inode |
| A partition's FID | Computed from the directory's and the shard's number | Allocated FIDs need a lookup wherever a stored reference is followed, also in a backup. With the same FID on each shard, a FID no longer tells where a request goes |
| What do stored references name? | The directory | With a partition there, every path, header and deletion record depends on a layout, which a recovery from the archive does not have |
| The protocol | One transaction, whose first intent is on the directory | A `PREPARING` state has its own recovery, fsck rules and backup cut. Intents already have them |
| The order of the intents | The directory's shard first; the others give up instead of waiting | In ascending order, a partition would be prepared before its filter exists |
| Who stores the layout? | Every partition | With the filter only on the directory's shard, a client whose layout predates a restored backup could create a name twice |
| `mtime` | The latest of any partition, with a mark for a time that was set | One shared time makes each create a transaction. Without the mark, a future time from `utimensat` would hide later changes |
| The link count | Two readings with equal versions, or else a transaction | A plain sum can count a renamed subdirectory twice or not at all, and `find` then skips directories |
| `chmod` and `rmdir` | Sent as for a whole directory; the refusal tells the client to make a transaction | Asking first costs each whole directory a request |
| The size of a directory | Counted at sampled additions, about 12 times for each `split_name_count` | A stored counter changes each directory's inode, and is missing in older ones |

A filter has one byte for each name, and is built while one log entry is applied. That limits a split to 131,072 names, twice the size
at which it starts.

## Renames

A rename between partitions is a one-round commit, and leaves the name remote from its inode. Three ways to avoid that were considered:

- **Hash the stem of the name.** Built. `x.tmp`, `.x.a1B2c3` and `x` share a partition, which covers writes that end with a rename.
- **Keep the new name on the old partition, with a forwarding entry at its owner.** The owner must still refuse a second create of that name,
  so both shards log an entry, and each lookup takes a further request.
- **Choose a temporary name on the target's partition.** The program chooses the name, not the client.

`client_load` renames to unrelated names, so the figures below are the worst case.

## Measurements

`client_load mix --directories 1` with 3,000 clients, offered 200,000 operations a second. One quiet 32-core machine runs the clients and all
three replicas, without polling. One run of each; the CPU times are for each operation.

| Partitions | Operations a second | Log entries | Busiest shard thread | All shard threads | All threads, with the clients |
| --- | --- | --- | --- | --- | --- |
| 1 | 33,500 | 0.39 | 36 µs | 69 µs | 318 µs |
| 4 | 60,900 | 0.96 | 18 µs | 110 µs | 359 µs |
| 8 | 66,000 | 1.13 | 13 µs | 157 µs | 419 µs |
| 16 | 53,400 | 1.23 | 15 µs | 289 µs | 570 µs |

The estimate had been three times the rate, and the gain is two times: with 8 partitions, 28 of the 32 cores are busy. A rename between partitions
logs four to six entries instead of one, the later `unlink` of that name four, and smaller batches make each entry dearer. The profile of a
shard thread has no function of Firn's above 3%. Separate machines were not measured. There the busiest thread sets the limit, which is
75,000 a second at 13 µs; 200,000 would need 32 partitions at 5 µs.

These runs still had 0.1 to 0.75 revocations for each operation, against 0.02 in the whole directory. A split opens new sessions while the clients
are overloaded, so their first round trips are long. The shard took those clients for distant and granted them leases in a
[contended directory](contended-directories.md). That test now applies only to mounts, which alone use brief leases, and the count is 0.

## A burst of `stat` and `mkdir`

`os.makedirs(directory / rank)` reads the directory's attributes and then changes its link count. With many ranks no two readings agreed, so each
`stat` was a transaction, and those run one at a time. Calls and the longest call in 5 s, for 160 threads on 40 mounts and 32 shards of a
busy machine, one run each:

| Each thread repeats | Whole | Split | With the two changes below |
| --- | --- | --- | --- |
| `makedirs` | 6,722 to 10,007; 0.2 s | 381; 11.0 s | 5,060; 0.9 s |
| `makedirs` and `rmdir` | 3,708 to 4,275; 0.5 s | 356; 9.5 s | 880; 2.7 s |
| `chmod` of the directory | 58,876; 0.2 s | 380; 9.5 s | Not affected |

- **A count that only rises, or only falls, needs no transaction.** Any sum read meanwhile was the count at some moment. The existing version shows
  the direction, so nothing new is stored. Two readings are not enough: either can have one half of a rename between partitions, unseen by the
  other. So the middle one of three is returned. Its times and its link count can be of different moments of the call. In the unit test, 320
  `stat` calls need no transaction instead of 320.
- **One transaction answers all requests that arrived before it began.** This covers mixed changes: 58 transactions instead of 320.

## A burst of `rmdir` or `chmod`

These ran one at a time too, but queued on the intents: each intent's end made every waiter propose again, so N callers cost about N^2/2 log entries.

| Option | Verdict |
| --- | --- |
| A list of changes in one transaction | Not built. It is a new log entry, and so a feature level |
| A queue at the coordinator, whose transaction also answers the equal requests that arrived before it began | Built. It is what the readings already did |
| Answer `ENOTEMPTY` from reads, before any intent | Built, after the queue alone had failed for `rmdir` |

Equal requests take effect at the same instant. That is right if the first has failed, since it changed nothing, or if it sets attributes, since a
repeat changes nothing. Each sharer logs the result as its own reply, with the existing entry for a mutation without steps. Otherwise its repeat after a lost
reply would undo a later `chmod`. Requests that differ, by user or by mode, still take a transaction each, but without the quadratic cost.

Calls and the longest call in 5 s, for 160 threads on 20 mounts and 16 shards, with a load average of 40 to 100:

| Each thread repeats | Before, one run | With the queue, two runs | With the reads too, one run |
| --- | --- | --- | --- |
| `rmdir` of a non-empty split directory | 171; 11.8 s; 32 failed | 202 to 339; 7.6 to 8.9 s | 25,377; 0.3 s |
| `chmod` to one mode | 710; 1.7 s | 1,976 to 6,315; 0.2 to 0.6 s | 994; 1.8 s, beside two other tests and the simulator |
| `chmod` to 160 modes | 200; 11.8 s | 321 to 698; 2.5 to 5.6 s | 263; 6.6 s, likewise |

The guess that sharing would also cure `rmdir` was wrong. Even a failing transaction revokes all leases of the directory, and the likely cause of the rest is
that a kernel inside its own `rmdir` acknowledges that late. The reads revoke nothing. They run only after a removal of that directory has failed, so
an ordinary `rmdir` has no further round trip. The name's shard watches the name and the parent's permissions while it reads the partitions.
Checking them before and after would miss a rename away and back, during which the directory had a name in it.

Mistakes on the way: the coordinator is the highest shard, not the name's. A check that gave up at an intent always met the previous attempt's, whose
abort was still on its way. And the simulator found that a `RENAME_NOREPLACE` that only verifies two names was taken for an `rmdir`.

## Triggers

A split is permanent and triples the log entries of this mix, so it must not follow from a queue that has another cause, such as a busy
machine. One saturated thread adds about 9,000 names a second in this mix, and the trigger demands 3,000. The trigger by size gains no speed by itself. It spreads the disk space,
and it acts while the directory is still small enough for a filter.

## Checks

| Check | Result |
| --- | --- |
| `specs/split.pml` | Passes; each of five broken variants fails |
| `firn_sim --split`, 515 seeds with 3,584 splits and 7,200 faults | No failure |
| The audit with `--split-name-count 4`, 512,000 calls and 64 faults | No violation |
| `firn_mount_sim --split`, 650 seeds | None fails on a name or a directory. In 3, a file's size is wrong beside an extending write; not analysed |
| 210 system tests of other features with `--split-name-count=2` | Two fail. An incremental backup is larger than the test allows, and in some runs an undelete does not warn of an expired name. A split resets the count of deletions, and there it races with the first `unlink` |

A page of a split directory is not one instant, which POSIX does not demand. So the simulator checks each name of such a page alone, as the audit does.
