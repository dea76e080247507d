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

## What users see of requests in 0.4.0

### Requests

| Request | Who may make it | Does nothing if | Is refused if |
| --- | --- | --- | --- |
| archive | The owner, root, or a user with write access | The current content is archived, unless the file is resident and has lost all copies | The file has the flag `noarchive` |
| release | The same | The file is released | The file is open or staged, has the flag `norelease`, or lacks a verified copy of its current content |
| restore | A user with read access | The file is resident or empty | |
| cancel | As for archive, or the only user who has requested the restore | The file has no request | |

A request survives crashes, and changes no name, mtime or ctime. A second request for a file joins the first. A failed
attempt is retried; `firn hsm state` shows the error of a request that has failed in the end.

Files stay usable while their requests run:

| During | A user | Result |
| --- | --- | --- |
| a restore | renames or links the file, or changes its attributes | The restore goes on |
| a restore | removes its last name, or renames another file over it | The restore is cancelled, and readers get `ESTALE` |
| a restore | writes or truncates | The change applies at once, and the restore fills in the rest. A waiting `read` whose bytes are all overwritten returns them |
| an archive | writes or truncates | The archive starts again, and fails with `EBUSY` the fourth time |

The archive copies of a deleted file, and those of earlier versions, are purged after `purge_delay`. Until then,
`firn undelete` brings a deleted file back. No command brings back an earlier version.

### Who gets a drive

Readers that wait for a file go first, then bulk restores, then archives. Users take turns, and none starves.
`firn hsm queue MOUNT` shows the requests.

So that readers cannot stall a bulk restore, they go first only on their share of the drives (`reader_drive_percent`), besides
any idle ones. With 8 drives, mounts of 60 s and seeks of up to 30 s, a single reader waits 90 s, and the last of 16 readers
on different volumes up to 20 minutes. If nobody stages data in bulk, set `reader_drive_percent = 100`: readers then wait
least, but 16 of them slow a bulk restore several times. The coordinator has the exact rules.

### Placement

The two copies go to archive nodes in different failure domains, unless all are in one.
A cluster with one archive node keeps one copy, so H1 needs two. Added nodes take over from full ones.

| Situation | Restores | Archives | Releases |
| --- | --- | --- | --- |
| Only one archive node, or one domain, answers | Go on | Wait | Fail with `EAGAIN`, unless allowed |
| Only one has space | Go on | Fail with `ENOSPC` | Go on |
| An archive node fails its writes | Go on | Use other nodes, or fail with `EIO` | Go on |
| One copy of a file is lost and not yet rebuilt | Go on | Go on | Fail with `EAGAIN` for that file |
| The mount that last had the file open does not answer | Go on | Go on | Fail with `EAGAIN` for that file |
| A mount has died around a shard's failover | Go on | Go on | Fail with `EAGAIN` on that shard for up to 30 s, because the mount may have files open |

`firn hsm release` exits with 75 for `EAGAIN`: run it again later. So does `firn hsm archive` for a file that is already archived,
if no archive node can confirm a copy of it.

### Differences from Lustre HSM

| Situation | Lustre | Firn |
| --- | --- | --- |
| A file is deleted, or renamed over, while a reader waits for its restore | The reader gets the data. | The restore is cancelled, and the reader gets `ESTALE`. |
| Write or truncate of a released file | Restores it first. | Applies at once. The file is `released` and `dirty` until its restore. |
| `mmap` of a released file | Waits for the restore. | Also waits, with the exceptions that the mount lists. |
| `SEEK_DATA` on a released file | Restores it. | Counts the released ranges as data, and starts no restore. |
| Restore of a dirty resident file | An error. | Succeeds and does nothing. |
| Write during an archive | The archive fails. | It starts again, and fails the fourth time. |
| A client dies with a file open for writing | The file is dirty. | It is dirty only if a write was committed. |
| A mover stops answering | The request is cancelled after a timeout. | Another mover takes it after 6 s. |
| The archive copy is lost | An administrator sets the flag `lost`. | There are two copies, which repair each other. With both lost, a read fails with `EIO`. |
| Removing an archive copy | `hsm_remove`, or an option for the last unlink. | Always after the last unlink or a newer archive, once `purge_delay` has passed. There is no command. |
| The last unlink of an open file | The copy is purged at the last close. | `purge_delay` runs from the unlink. |
| Reads that must not block | A policy makes them fail with `ENODATA`. | `restore_timeout` makes them fail with `ETIMEDOUT`. The restore goes on. |
| Who may make requests | Masks for user, group and others. | File permissions: read access for a restore; ownership or write access for the rest. |
| `atime` | Updated by reads. | Updated by an open for reading too, as often as with `relatime`. |
| Flags | Of one file. | Also of directories, whose new entries inherit them. |
| Progress | Byte counts for each request. | Status, mover and attempt for each request; `--wait` counts files. |
| Limit on active requests | A tunable. | The archive's drives, and the space on the fast tier. |
| Stopping the coordinator | A tunable. | It is part of each shard and always runs. Stop the movers instead; requests stay queued. |

Firn has no archive ids, no opaque request data, no rebind, no change log, no layout swap for users, and no migration of
inodes between metadata servers.

`tests/system/test_lustre_behaviours.py` tests the behaviours that the two share.
