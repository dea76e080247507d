# Wrong sizes in simulations with split directories

`firn_mount_sim --split` failed 3 of 650 seeds on a file's size, against 0 of 1,100 without the option. The first guess was a file whose inode is on
another shard than its name. That was wrong: each failure is a product bug that `mount_race_test` reproduces without a seed, on one shard and
without a split. The option changes the schedule and requires two shards; why its rate was higher is not known, and 3 failures are too few to tell.
The causes come from the logs, because the seeds had shifted by the time of the analysis.

| Failure | Cause | Test |
| --- | --- | --- |
| Without faults, `stat` gave 7,168 for a file that went from 4,096 to 12,288 | The shard answered 4,096. Before that response arrived, another mount's write to 12,288 returned and a local write to 7,168 began. `ApplyUncommittedWrites` takes the maximum of the read and the running write | `SizeRaceTest` |
| After an outage, `sendfile` ended before a block that another mount had synced | The shard had classified the reader's mount as slow, and `RevokePages` does not wait for such a session. `sendfile` sends no request | `SendfileRaceTest.MissesAWriteOnASlowMount` |
| With slow callers, `sendfile` ended before a block that another mount had written | The thread of a local `ftruncate` to 10,240 had not processed its reply, so the kernel had the earlier size. `PrepareReply` had already set `min_size` to 10,240, so neither the write's revocation nor an `open` raised the size or waited | `SendfileRaceTest.SeesAWriteDuringAStarvedTruncation` |

## The `stat`

| Option | Outcome |
| --- | --- |
| Omit a write that began after the read, everywhere | Not built. The reply is then below `written_end`, which `PrepareReply` takes for a truncation |
| Omit every running write | Not built. A lookup under a lease shows it, so a later `stat` could go back |
| Repeat the read | Not built. A continuous writer overlaps each repeat |
| Wait for the running write's commit | Not built. That commit waits for other mounts' resizes, which read the attributes in turn |
| Omit a write that began after the read, only from what `stat` gets | Chosen. The page cache's bookkeeping uses the larger size as before, and the kernel is made to discard the reply |

No `stat` that has ended before this one began can have shown that write, so omitting it is always linearizable. The cost is one notification, only in that race.

## The truncation

Every other reply had its size raised by a notification first. A truncation was the exception, and now is none, so it does not matter when its thread runs.
The other option was to delay other mounts' writes until then, for up to 5 s. That remains only if a dirty last page blocks the notification.

The kernel now finds its size unchanged, so an extending `ftruncate` no longer writes back and drops all pages. In an outage it had left an `ETIMEDOUT` for the next `msync`, and no longer does.
The test of that bound now shrinks the file too. The cost is one notification on a worker for each extension of an open file; it was not timed.

## The slow mount: open

`filemap_splice_read` compares the position with the kernel's size and sends no request, so only a write that waits for the mount can be right.

| Option | Objection |
| --- | --- |
| Wait for slow sessions too, for 0.5 s | One `tail -f` on a mount that is 300 ms away would limit all writers of the file to 3 writes a second, and a paused mount would still be stale |
| Wait only for mounts that use `sendfile` | The first such call sends no request either |
| Give a slow mount's kernel a larger size, so that reads reach it | `lseek`, appends and `FIONREAD` use that size too |

The manual has listed this case among the mount's limits since before 0.3.0. The simulator's checker exempted only paused mounts, so any shift of its seeds could fail it.
It first accepted any earlier version from `sendfile` during and for up to 7 s after an outage or a latency of over 100 ms, which would also have hidden a page that is never dropped, or a
mount that misses its own write. Now only a change by another mount that ended in that time may be missed, and only for 1 s in which the servers ran. Without any exemption, none of 2,300 seeds failed for a slow mount.

## A reply that omitted the mount's own write

One of those seeds ended a `sendfile` before a block that its own mount had written. The kernel applies the size in every reply to a `SETATTR`. If the mount's update of the pages was blocked for 1 s, such a
reply had `min_size`, which includes an extending write only after the next reply with attributes to the writing thread. So a `chmod` lowered the kernel's size, which drops the pages beyond it. The reply now includes
`written_end`: its caller holds the inode's lock, so the kernel already has that size. The test is `SendfileRaceTest.SeesAnOwnWriteAfterAChmodBesideABlockedInvalidation`.
