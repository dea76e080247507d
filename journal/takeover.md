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
