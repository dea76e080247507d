# Staging requests

## Problem

A pin belonged to a user, so one job's `firn hsm unpin` ended the pins of that user's other jobs. A recursive pin over the limit
succeeded in part, a file's owner could end anybody's pin with `firn hsm release`, and nothing could say whether "the input of job 4711"
was ready. An evaluation with Slurm showed all four.

Unless a number is given, the rejected options below were not built: the reasons are arguments.

## A request is pins with an id

`Pin` has gained a `stage_id`. The policy's queues, the totals by user, the limits, the reservations between shards and the expiry are
those of the existing pins, so a staged file and a pinned one cannot be treated differently by mistake. A user's total counts a file once,
however many of that user's pins it has.

| Where the membership lives | |
| --- | --- |
| A list of FIDs in the request's record | 200,000 files are 1.6 MB in one record on one shard, and `status` would read 200,000 inodes, for each poll of each waiting job |
| One pin for each user, and a table by file | Keeps a popular inode small, but each change of a file needs a scan to find its requests |
| One pin for each request, and a share on each shard | Chosen |

`PutInode` derives the share's counts and its keys (request, state, FID) from the inode, as it derives the policy's keys. Deletions, renames, hard links,
truncations, lost chunks and restored backups so needed no code of their own. A split directory changes nothing, because inodes never move.
`status` is one read for each shard.

The pin records the restore that it has joined. Without that, a failure from before the request would have failed it, and a file that loses its
chunks later could not be told from one whose restore has failed. Such a file is `pending` again, and the shard queues its restore.

## All or nothing

The cross-shard transactions hold intents and fit one log entry, so they cannot cover 200,000 files. Instead a record on the first shard
decides, and each shard asks it: a request that is not there has ended. Each leader checks 256 of its shares a second, so its work and memory
do not grow with the number of requests. The mount only tells the shards to ask now.

That one rule covers a dead mount, a batch of pins that arrives after the release, a shard that was down during the release, and a backup
whose shards are from slightly different times. For the reverse case in a backup, the record has the number of files that each shard
must account for, so an incomplete request shows as failed and not as ready.

- The registry assigns the id. With an id from the mount, delayed duplicates of the begin and the commit could revive a released request.
- Restores are queued only after the commit. Otherwise a refused request would have mounted tapes.
- The walk only collects FIDs. Pinning during the walk would need no memory, but a missing path at the end would undo a minute of work, and
  a retry would need a second walk.
- `status` reads the record again after the shares. Otherwise a request that is being released looks failed.

## Two requests that race

The reservations keep the limit, but two requests that each fit alone can each get half, and both fail.

| Option | |
| --- | --- |
| One creation at a time | A dead mount would stall all users for the timeout, and a large request for its whole duration |
| The older request waits, the younger one gives up | Needs an order among requests, and refuses the younger one even if the older one fails later |
| Check first, and retry after a random delay | Chosen |

A request first checks the budget without taking a pin, as `restore --dry-run` does. Only that check refuses for good. If the shards refuse a pin after it, the
request removes all its pins and starts again. The last of the racing requests to check therefore sees either free space or a winner. A request
that is too large by itself takes no pin, and so disturbs nobody. The check reads no inode if the sum of the sizes fits.

In the simulator, three requests that each fit alone had no winner in 97 of 300 seeds without the retry, and exactly one in all 300 with it.

## Restores end with their requests

A restore that only staging requests have asked for carries a flag, which any other request or a reader clears. It is cancelled with the file's last
pin. A list of requesters in the action would do the same with more state.

## `firn hsm queue`

The mount used to fetch and sort all requests: 760 MiB for 2 million. Repeated passes that each keep the next 65,536 would bound the memory,
but take quadratic time. The leaders already index their actions by age, so they now return ordered pages, and the mount merges one page of each shard.

The order is running requests, blocked readers, restores, archives, and each is one pass over that index. A request that starts to run or gets
a reader after the first two passes would be missed, so the later passes include those kinds, and the mount remembers the FIDs of the first two.
Their number is bounded by the movers' claims and the waiting threads, not by the queue.

The first version still looked up each name to confirm it, which filled the mount's cache: 130 MiB for 200,000 requests, and 49 MiB more for
400,000. The file's shard now confirms a name that it has itself. That alone gave 8 MiB and 6 MiB, and 10 s instead of 24 s for the longer list.

## Measured

Single runs with 8 shards and stubs of 16 bytes, on a 32-core machine whose load average from other work was 170 to 330. The movers were paused until the last two rows.

| Command | Files | Time | The mount's growth |
| --- | --- | --- | --- |
| `stage create -r`, 1,000 directories | 200,000 | 6.7 s | 21 MiB |
| `stage create -r`, one split directory | 200,000 | 12.7 s | |
| `hsm restore -r --pin`, the same directory | 200,000 | 20.7 s | |
| `stage status` | 200,000 | 0.03 s | |
| `stage release`, which cancels each restore | 200,000 | 2.4 s | |
| `hsm queue --json` | 400,000 | 10.0 s | 6 MiB |
| `hsm queue --summary` | 400,000 | 6.8 s | 0 |
| `stage wait` | 200,000 | 8.6 s | |
| `stage release`, resident files | 200,000 | 1.4 s | |

The effect on the main job has not been measured, and the Slurm recipe has run only against stand-ins for Slurm's commands.

## Wrong guesses

- The record has a protobuf map, whose serialized order differs between processes. So the replicas of the first shard stored different bytes, and the
  state check put deletions on hold. All tests passed. It showed only because a failing seed did not reproduce. The record is now serialized
  deterministically, and the model test compares the replicas, which fails in 12 of 12 seeds without that.
- The first test of the race passed without the retry, too. The first request's begin got a log sync of its own, and so it finished before the others
  reached a shard. The test now delays each batch of pins.
- The model allowed a dead mount's request 25 s. A new leader restarts the timeout, and the leadership returns to its preferred node 30 s after a fault.

## The exact rules in 0.4.0

- **All or nothing.** If a path fails, or the files exceed a limit on pins, nothing is pinned or restored. A file that the
  user has pinned already needs no further space. Of concurrent requests that fit only one at a time, one succeeds.
- **An interrupted `create` leaves nothing,** also during `--wait`. If its mount dies or is taken over, the request either exists whole or its pins end after about 15 s, which a failover of the first shard restarts.
  So after exit status 75, ask `firn stage status`.
- **Independent.** Releasing one request, its expiry and `firn hsm unpin` leave the pins of other requests. `firn hsm release` refuses a staged file, also for root.
- **Durable.** Requests survive crashes and are part of a backup. A staged file that loses all its replicas is restored again.

A request holds files, not paths:

| A staged file is | Then |
| --- | --- |
| renamed, linked or rewritten | It stays staged. A file with several names counts once. |
| deleted, or replaced by a rename | It leaves the request, which does not fail. A new or undeleted file of that name is not staged. |
| extended beyond a limit on pins | The write succeeds, the pin ends and the request fails, unless it is root's. |
| not restored, after an error or `firn hsm cancel` | The request fails, and keeps its pins. `firn hsm restore` of the file continues it. |
