# Directory nodes, and removals that start twice

2027-01-07. The audit left four wrong answers open (`audit.md`, findings 7, 10, 11 and 13, and the rest of 9). Each earlier
fix had narrowed a window. This one removes the two conditions that all of them needed.

## A node never changes its name

The node id of a directory was its FID. The kernel allows a directory one dentry, so after a move on another mount it
had to move that dentry inside a lookup, with two `trylock` calls (`ESTALE`), and it took a rename between the old and the
new name for a no-op (two winners).

| Option | Outcome |
| --- | --- |
| Free the old dentry first, and wait for running renames | What we had. Fails at once for an open directory: the new test got `ESTALE` in round 0 |
| Reuse the node, and give an alias only in the kernel's repeat | Not built. A repeat cannot be told from a revalidation, and the first attempt may already be the last |
| Reuse the node within one parent, where the move needs no lock | Not built. A lock-free revalidation by another thread can rename the node between a rename's two lookups, which brings back the two winners |
| A new node for every name that the kernel did not itself rename to | Chosen |

I had rejected this before because "changes through one id would leave the other's dentries stale". They do not: leases
are by FID, and a revocation now visits each node of the FID. The real price is that a process whose working directory
was moved by another mount keeps its old `getcwd` and `..` until it changes directory. Before, those were wrong until some
process looked up the new path. The mount also needs lookup counts now, for directories only.

## No cached dentry during its own removal

A mount cannot invalidate a dentry whose parent its own call has locked, so its other threads saw a name that was gone.
The new test, which asks the other mount first, failed in round 0 for `rename` (and passed for `rmdir`, whose window
is shorter).

| Option | Outcome |
| --- | --- |
| Wait out the dentry's timeout | Up to 1.1 s for each `rmdir`. Kept as the fallback |
| Acknowledge the mount's own revocation only after the kernel has the reply | A participant votes after that acknowledgement, so a cross-shard rename would wait for itself |
| `FUSE_NOTIFY_INC_EPOCH` | Takes no lock, but unhashes every dentry of the mount, and breaks `getcwd` |
| Answer the first request with `ESTALE` | Chosen. The kernel repeats the call with forced lookups, and a reply with timeout 0 ends the caching without a lock |

It costs one more path walk and request for each `rmdir` or directory rename, and nothing for files. It uses up the
kernel's one repeat, so an `rmdir` that meets another directory now decides by itself (`ENOENT` if the one it saw is
alive, since the name was then absent for a moment), and a rename's target gets a placeholder in the repeat.

A `chmod` had the same flaw for the dentries inside the directory. One that denies search now waits for their timeouts
before the change instead of after it. For any other, the shard leaves the permission lease with the requester, which
replaces the lookups that took new leases before the reply, and their window.

## The link count

`link` could get `ENOENT`: a lookup stored the count after an unlink had committed, and the kernel then subtracted that
unlink again. Four threads that link and unlink in a loop did not show it, nor did two. An unlinking process at
`SCHED_IDLE` beside a busy loop showed it in the first seconds. The first fix made replies with that file's attributes wait until the
unlinking thread had run. I had dismissed a `link` through a descriptor, which makes no lookup; the audit test found it
within an hour, when another mount linked the file during a rename over it.

The second fix is smaller and has no timing in it. The kernel may subtract from a real inode only if the shard confirms
that the link is the last. Any other removal fails with `ESTALE` once, and the repeat removes a placeholder.

## Waits for timeouts add up

The audit ran mkdir, rmdir, rename and stat by path on 12 names, from 24 processes on each of 4 mounts, without a fault.
A change waits up to 1.1 s for a dentry that another mount cannot invalidate, and holds its own directory's lock
meanwhile, so each call in the queue added its own second. The machine's load average was about 100.

| Option | Calls a second | Slowest call | `EAGAIN` |
| --- | --- | --- | --- |
| Always grant a timeout | 33 | 27 s | 65 |
| After a blocked invalidation, grant none in or below that directory while its names keep changing | 590 | 8.0 s | 0 |
| The same, from 200 ms into the block, since a revalidation needs no lock and renews the other dentries. Chosen | 670 | 2.9 s | 0 |

A pause for the whole mount was rejected on paper: each mount would resume caching after it, and cause the next wait.

## Working directories follow a move

2027-01-08. Aliases left a moved working directory permanently wrong: `../x` named a file of the old parent, and two processes
could both `flock` one directory. MooseFS keeps the old `getcwd` too (still after 8 s), but that is no excuse.

It cannot be made linearizable. `getcwd` and `..` make no request, so the dentry would have to move before the mount
acknowledges the revocation, and that needs kernel locks and a lookup whose reply waits for this acknowledgement. The
aim is therefore a short delay.

| Option | Outcome |
| --- | --- |
| Return the old node to the application's lookup, as before the aliases | The mount never learns whether the kernel's `trylock` failed, and nothing moves until someone uses the new path |
| Hold that lookup while an own thread moves the dentry to a temporary name in the new parent | Not built: `getcwd` would show that name |
| Check all working directories before each request, and answer `ESTALE` after a move | Not built: every call would depend on the shards of unrelated paths, and `getcwd` would still be late |
| An own thread walks the new path, and only its lookup gets the old node | Chosen. A failed `trylock` hits only that thread, and its `access` request proves the move |

FUSE reports a `chdir` as an `access`, and its end not at all. The inode number in `/proc/PID/cwd` does not tell a node from
its alias, but the file handle contains the node id.

Wrong guess: the first version could not move a directory for a whole second after a lookup of its new path. The alias's
dentry had a timeout, so the walk made no request. Such an alias now gets none.

From the return of the `rename` on one mount to the new `getcwd` on another, at a load average of 80:

| Processes that rename between directories on that mount | Moves | Median | Maximum |
| --- | --- | --- | --- |
| 0, with only the check every second | 3 | about 1 s | |
| 0, and a revocation starts the check | 40 | 3.6 ms | 10 ms |
| 1 | 9 | 84 ms | 142 ms |
| 4 | 3 | 58 ms | 127 ms |

Eight of the nine cases of `test_moved_directories.py` fail without the change. The price: a mount with a working
directory below its root is never idle, since it renews the leases on that path.

## The kernel's loop check

The audit's rehearsal got one wrong `EINVAL` in 31,000 renames: a former ancestor was moved below an `O_PATH` descriptor,
which nothing follows. Unlike `getcwd`, this can be made exact, because the kernel always asks for a rename's target, and
does so before its check. If the ancestor's name then leads to another dentry, the check passes and the shards decide.

| Option | Outcome |
| --- | --- |
| A placeholder for the source of every directory rename | Working directories would no longer follow the mount's own renames at once |
| New nodes for all ancestors of an outdated directory | Breaks `getcwd` and detaches mounts high up in the tree, for any rename inside that directory |
| Act on revocations only | Misses a descriptor whose leases have expired |
| Ask `/proc` at every lookup whether it belongs to a rename | Not built: a cost on the main job's path |
| Ask only if a name above the parent has no lease, read the two names from the caller's memory, and verify the path | Chosen |

All six new cases of `test_moved_directories.py` got the wrong error before.

An audit of directory races alone (372,000 calls) then found a wrong `ENOENT` that this change had made likely. In
`rename("b", "b")` the source got a placeholder and the target its real node, which the kernel marked as dead after a rename
that replaced nothing. Two nodes of one parent could already cause that. Such a target now always gets a placeholder.

The next such audit had one `ESTALE` from a rename, probably because an ancestor moved between the two lookups of the
repeat. `EINVAL` is right then, so the repeat is never failed. Reading the code for that showed that a source with the
target's name was taken for the target, which a test confirmed. I also expected the kernel to swallow the `ESTALE` of an
existing target's revalidation. My test of that passed before the change too, but the independent audit of the older build
had two wrong `EINVAL`s with an existing target. My third audit (357,000 calls, 25,000 renames) found nothing.

The independent one found one more in 40,000 renames: `ENOTEMPTY` for a former ancestor renamed to its own name. So the
guard needed three corrections within an hour, each for a call that I had not thought of. By reading, two cases still get
the kernel's `EINVAL`: a target whose name is also a directory on either path, and a thread whose previous rename to the
same target ended in its repeat without a request.

## Two cases without a request

2027-01-08. Both stay open, because the kernel asks nobody.

**`flock` on a directory** excludes only processes on one mount. `SYSCALL_DEFINE2(flock)` in `fs/locks.c` calls `f_op->flock` if the
file has one, and otherwise `locks_lock_file_wait`, which is local. `fuse_dir_operations` in `fs/fuse/dir.c` has neither `flock` nor
`lock`, and no flag of `INIT` or `OPENDIR` selects other operations. The mount cannot even refuse the call.

**`rm ../result` right after another mount has moved the working directory** acts on the old parent. `follow_dotdot` in `fs/namei.c`
takes `dget_parent(nd->path.dentry)`, and `getcwd` follows the same pointers. The first request is an ordinary lookup in the old parent.

| Option | Why not |
| --- | --- |
| Acknowledge the revocation only once the dentry has moved | Moving it needs a lookup of the new name. That reply waits for the acknowledgement, and across shards the move is not even committed before it. Each move would take the full timeout and gain nothing |
| Hold lookups in the old parent until then, and answer `ESTALE` | An `unlink` holds that parent's lock during its lookup, and the kernel needs it to move the dentry |

A directory whose use had just begun was only checked after 1 s. Now the revocation of any directory's name starts that check.
