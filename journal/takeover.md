# Replacing a mount under running programs

## The problem

The end of a mount's process aborts its FUSE connection, and each descriptor, mapping and working directory then gives
`ENOTCONN` for ever. So each upgrade ended all jobs of all clients. Passing `/dev/fuse` to another process is one `sendmsg`.
The difficulty is the state: about 40 classes follow what the kernel caches, and hundreds of coroutines are suspended in them.

## Reaching a point with little state

| State | Options | Chosen |
| --- | --- | --- |
| Names, attributes and ACLs in the kernel | Hand over the grants and the leases; invalidate each; let them expire | Expire. Replies get no timeouts for 1.1 s before the pause. An invalidation can block on a directory's lock, and grants refer to the threads' progress. The mount serves meanwhile, so this costs no pause |
| Leases | Hand over; drop | Drop. The shard still revokes them, and the successor acknowledges |
| Running requests | Replay with the same request ids; drain | Drain. One FUSE request can make several mutations, and handlers change the tables between their suspensions. A drained mutation is applied once without any new rule |
| Reads, opens and lock requests that wait | Fail with `EINTR`; `FUSE_NOTIFY_RESEND`; send their bytes | Their bytes. `RESEND` needs Linux 6.9. They are not cancelled in the old process, so a failed takeover has nothing to undo |
| Stopped threads | Hand over the tracing; resume | Resume. ptrace cannot be handed over. The thread repeats its fault or call, and that request is held |
| Buffered writes | Hand over the batches; commit | Commit. A full buffer can take seconds, so it first shrinks: writers may refill only half of what is committed |
| Dirty mapped pages | Write back; leave them | They stay in the kernel, and their snapshots are handed over |
| Sessions | Open new ones and move the locks; attach; continue | Continue. Locks and orphans belong to the session id. An attach makes the shard assume missed reads and unreserved parts, as after a failover |
| Jobs of `firn` commands | Hand over; end | They end with status 75. Their state is a tree walk in coroutines, and what they have queued is durable |

**The mount cannot simply stop reading.** A running request may wait for an invalidation, that for a locked page, and that for
a request in the kernel's queue. So the mount reads on and holds the requests, except those of its own and its traced threads
and those on a file with an invalidation, a resize or a split write in progress. I could not prove that list complete. So a pause
that has not drained after 0.25 to 0.6 s serves what it holds and is repeated, which turns any other cycle into a delay.

From the end of the drain the old process blocks its event loop. For the shards that is a short pause of one client, which
they already tolerate. If the successor fails, the loop just goes on. Each process has a watchdog that aborts the connection
at its death, so these are armed and disarmed through shared memory at the point of no return.

Two things had to reach the shard, and one field of the first poll does both. A revocation that went to the blocked process
would be repeated only after 500 ms, which another mount's call would wait for. And the session stores the feature level
of its program, which `finalize` needs.

## The format

Protobuf messages would name each of about 200 fields three times, far from their classes. Instead each class has one
`Transfer` function that both writes and reads, next to its fields, over protobuf's varint streams. The cost is that the
stream has no tags, so any change needs a new version. Each list carries its length, which makes most forgotten changes a refused
takeover and not a corrupt one. The old process writes the highest common version, so a mount can also go back.

`PermissionRefresher` compared `absl::HashOf` values, whose seed differs in each process. Each inode would have needed a refresh
after a takeover. It now uses XXH3.

## Finding the process

An ioctl on the mount would hang on a paused process, and a socket file needs a directory that each user may write. The socket is
abstract and named after the device. A fixed name could be occupied by another user, so it has a random suffix, and the
successor finds it in `/proc/net/unix`. Both sides check the peer.

A process that `dpkg` starts would stay in the administrator's control group, without the mount's options and log. So
`--reload` has the mount start its successor. The first version took the end of the connection and a new listener for
success, and reported a failure when the exiting process still had its listener. The mount now sends the outcome.

## What the tests found

- **A busy mount never paused.** With the main job at 300 calls a second all passed. At 2,000 on an overloaded machine, five of six
  takeovers failed after 20 s of pauses, and the pauses themselves lengthened the lock queues. Slow requests make the mount probe
  those queues, and a probe always waited behind a held request. Probes change nothing, so they now stay in the kernel, and the
  old process finishes its exit once its successor has served the queue. Then 20 of 20 succeeded at the first pause.
- **A working directory did not follow a move** while takeovers came every 0.35 s, in a run of 280 existing tests beside 2,100
  takeovers. No process lived until its first periodic check. A successor now checks at once.
- **Ctrl-C** on a waiting successor let it take the mount over, and then unmount it. It now gives up before the point of no return.
- The links in `/proc/PID/ns` cannot be read by a mount without `CAP_SYS_PTRACE` if its peer has that capability. The
  namespaces are compared by files that all may read.
- **Any user could stop the mount.** The event loop closed a refused connection, and with it the descriptors in its unread
  messages. A TCP socket with `SO_LINGER` and unsent data blocked all calls for as long as its sender liked. A worker now closes
  one such connection at a time, so that user can delay only takeovers. `SO_PASSRIGHTS` would need Linux 6.16.
- **A bind mount of the root** passed as the mount point. The successor made its own calls through that path, and its exit
  detached only that mount and left the real one dead. The running process now compares the path and the read-only flag.
- **A `SIGTERM` during the pause** was lost with the old process, and the file system stayed mounted. It now ends the takeover.
- A wrong guess: a short write of the state to a stalled successor would make the mount wait for two timeouts. The pause was
  1.23 s, so nothing was changed.

## Measurements

All on a machine with 32 cores and Linux 7.3 that other work had overloaded, so the times are upper bounds.

| Case | Load average | Slowest call |
| --- | --- | --- |
| An idle mount, with a loop of opens | 170 | 2 to 4 ms, as without a takeover |
| Main job on 2 mounts at 1,000 calls a second, 34 takeovers in 40 s | 250 | 416 ms and a p99 of 88 ms, without an error. A concurrent run without takeovers: 177 and 39 ms |
| The same at 2,000 a second, 17 takeovers | 430 | 11.8 s, without an error. Without takeovers: 5.4 s and 218 `EAGAIN`, so that machine could not carry the rate |
| Main job at 300 a second during a restore, beside 23 recorded workers on 3 mounts, 49 takeovers in 65 s | 80 to 340 | 1.85 s. A separate checker accepted all 95,743 calls |
| Four writers of 1 MiB blocks at full speed | 75 | 349 ms; before the takeover 46 ms |
| A million directories, 154 MB of state | 350 | 1.8, 1.9 and 2.1 s |

Directories are the costly nodes: each has a name, an index entry and its last status. The reader waits for memory. Its CPU time
for the node table of a million, by itself:

| Reader | Seconds |
| --- | --- |
| All records, and then the index | 1.8 |
| Each record indexed as it is read | 1.3 |
| And the slots of 16 records prefetched (chosen) | 1.05 |
| And `node_hash_map`, which adds an indirection to each request | 0.8, while the writer's time rises from 0.2 to 0.5 |
| Huge pages for the heap, without the prefetch | 2.7 instead of 1.2 |

Not tried: sending the tables before the pause, and only the changed records during it. That would take the table's size out
of the pause, at the cost of a mark in each function that changes a record.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/upgrades.md) has the contract. These are the details behind it.

### Replacing a mount

| Command | Effect |
| --- | --- |
| `firn mount --reload DIR` | The mount starts this executable with its own options, environment and log, and hands over to it. The package and `systemctl reload firn-mount@NAME` run this. |
| `firn mount --takeover --config FILE DIR` | This process becomes the mount, with the options that you give it. Only `--noatime` must stay as it was. |

Both read the configuration and the certificates again. Descriptors, directory streams, mappings, working directories,
held and awaited locks, and reads and page faults that wait for a restore all go on. A waiting read starts its
`restore_timeout` again. A running `firn` command on the mount exits with 75, and the requests that it has queued stay.

1. For about a second, the kernel gets nothing to cache, and the write buffer shrinks.
2. The mount holds new requests until the running ones have ended and all writes are committed. If that takes over 0.6 s,
   it serves them and tries again. After 20 s, as in an outage of a shard, the command exits with 75.
3. It sends its state, and exits once the new process has confirmed it. If that process dies first, or stalls for
   1.2 s, the old one goes on.

The new process must be in the same user, PID, time and network namespaces, with the same user and at least the same
capabilities, and must reach the cluster. Otherwise, for another cluster's mount, or for a bind mount or a read-only view of
the mount, the command names the cause and changes nothing. Each release can take over from the previous one and hand back to it.
The last step takes some milliseconds, plus up to 2 s for a million directories in the kernel on an overloaded machine.
