# A late reply kept a changed name in the kernel

**Found by** a model's independent test with a starved caller, and by a test that failed twice at load averages above 150.

**How it showed.** After another mount's `rename` had returned, the old name still resolved for up to 1 s.

**Cause.** The kernel starts a dentry's timeout when the caller's thread processes the reply, and `fuse_change_entry_timeout` checks no version. So a
thread without CPU undid an earlier `expire_entry`. And a mount that stalled between computing a timeout and writing it granted one beyond its lease, and
then raced the next lookup with its invalidation.

**Fix.**

| Who is late | Now |
| --- | --- |
| The caller | `KernelCache` follows each reply that grants names. The thread's next request ends that, and after 50 ms `/proc/PID/stack`. Meanwhile the mount keeps the names leased. A revocation waits 100 ms and then unhashes the dentry, which no reply undoes. After a late reply the mount expires its names again |
| The mount | `TimedReply`: a timer's signal sets the timeouts in the reply to 0. It is handled before a stalled thread resumes, so only a stall inside the system call remains, which `PostponeLateGrants` covers as before |

| Option | Why not |
| --- | --- |
| Unhash each dentry whose reply is late | Breaks `getcwd` on a busy machine, although nothing has changed |
| Only delay the acknowledgement | The shard stops waiting after 1 s, and the caller then races the invalidation |
| Read the clock before the write | The stall can follow that check |

**A regression.** The first version took any FUSE function on the stack for an unprocessed reply, and unhashed at any revocation. A model's independent test
broke `getcwd` with a `chmod`, beside a thread that waited in another FUSE mount. Now only a changed name is unhashed, and a sleeping request does not count.

**Left.** A dentry with a mount below it is never unhashed. Replies with only attributes are not followed, because that would read `/proc` after most `stat` calls.

**Cost.** One read of `/proc` for a thread that is silent after a cached name, and up to 20 signals a second. Not measured.

**Tests.** `test_stale_dentries.py`, `test_reply_of_a_stalled_mount_does_not_outlive_a_later_change` and `reply_timeouts_test.cc`.

## A locked directory

Unhashing needs the directory's lock. While another call held it for over 1 s, the shard stopped waiting, the starved thread started the timeout, and the old name resolved.

| Option | Outcome |
| --- | --- |
| `FUSE_NOTIFY_INC_EPOCH`, which needs no lock | Not built. It exists from Linux 6.16, and makes every dentry invalid: the next walk detaches the mounts below it, and open files show as deleted |
| Fail the `GETATTR` of the stale name's inode | Not built. `fstat` of a moved working directory sends the same request |
| Invalidate the directory's attributes, which needs no lock, and hold the `GETATTR` of each permission check | Chosen. The kernel checks the search permission before it uses any dentry |

The checks wait until the dentry is unhashed, or until its timeout has passed since the thread ran. That thread needs no lock to process its reply, so a holder's own check forms no cycle.

**Cost.** In that state, paths through the directory's other cached names wait too, and give `EAGAIN` if the thread gets no CPU for 10 s.
