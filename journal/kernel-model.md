# The mount in the simulator

2027-01-10. The mount had over 40% of all recorded bugs, and was the one component that no simulation ran. Its races need a caller that loses its CPU
between two instructions of the kernel, which a system test reaches only by luck.

## The seam

| Option | Outcome |
| --- | --- |
| An interface of operations (`ReplyEntry`, `InvalidatePages`, `Resize`) | Not built. Every `fuse_reply` call changes, and the model would repeat the logic of each of the mount's own calls instead of running it |
| Wrap libc at link time | Not built. No edit at all, but nothing names the boundary, and `std::ifstream` and `std::thread` escape it |
| FUSE messages and system calls, in `runtime/kernel.h`. Chosen | No handler of a request changed. libfuse runs too, through its custom I/O. Fifteen other files changed by a few lines each |

A notification or a loopback call blocks its thread. In the simulator each job of a `WorkerPool` is a fiber, so that code stays as it is, and a seed still
reproduces its run. The event loop has no fiber, so a wait for a kernel lock there aborts the run. The price is that the sanitizers do not run this simulator.

The first runs were not reproducible: six tables of the mount were iterated in the order of their hashes, which depends on addresses. They are now sorted.

## The model against Linux

`kernel_model_test` runs each case on Linux 7.3 and on the model. The model was written from memory of the kernel's source, and was wrong twice:

- A change of a directory's names invalidates only its times and size, not its permissions. The model sent a `GETATTR` too many after each change.
- A `stat` whose reply has another size waits for an extending write, and returns that size. The model takes the inode's lock for that wait; which lock Linux
  takes was not determined.

The cached size that `bugs/stat-beside-truncation.md` reports for a `stat` beside a truncation did not show in this test, so the model returns the reply's.

## What it found

The first 1,500 seeds made 3.0 million calls in 8 minutes of CPU time, and 9 failed.

| Seeds | Cause | Now |
| --- | --- | --- |
| 4 | A `rename` took over 30 s in repeated outages | Fixed; see `lock-queues.md` |
| 1 | `sendfile` returned old bytes after another mount's `fsync`. The drop of all pages waited at a page that was being filled, and only a mapped file reported that it was still outdated | Fixed. Any file reports it, so the writer's reply waits |
| 1 | `sendfile` missed the thread's own write. The kernel had copied it into a page, another mount's change dropped that page, and a reader filled it before the `WRITE` arrived. Only whole pages were dropped after such a write | Fixed. Partial pages are dropped too if a fill has arrived since the thread's last reply |
| 2 | The event loop waited for a page whose holder had no CPU | The wait is real but ends by itself. The model now admits it unless the holder waits for the mount |
| 1 | A `rename` of 300 ms gave `EISDIR` although its source was gone | The kernel decides that from two lookups. `LookupGuard` covers a gap of 10 ms, and the check admits the rest |

The next 2,500 seeds had 3 failures. A `read` took 14 s for its `GETATTR` and 20 s for its fill; they now share 25 s. A later seed showed that this omitted the time in which the reply waits for the kernel's pages, so it now counts until the reply. In the other two, `sendfile` saw an old size just
after its mount had been paused. No request precedes that call, so the runs with paused mounts no longer make it. The second of them came 0.35 s after the pause, during a
resize, and was not analysed further.

Runs with only two or three contested names gave 2 failures in 2,000 seeds: a `RENAME_NOREPLACE` returned `ENOENT` for a source that existed, and `EEXIST` for one
that was gone. In both, the thread's earlier removal had been retried after `ESTALE` and had ended at `ENOENT`, without a request. Its record stayed, so `LookupGuard`
took a later call's source for that retry's target. A retry now ends once its name was absent.

**Open.** One of the next 500 seeds had a stale name. A thread processed its lookup 0.5 s late, which started the dentry's timeout, and then kept the directory's lock
without a CPU for 0.6 s. Every invalidation of a dentry needs that lock, and the shard waits for only 1 s. The check still reports it.

The lock's holder can be any call. `test_starved_caller_leaves_no_stale_name_in_a_locked_directory` uses a listing, and showed the stale name on Linux 7.3 in 4 of 4 runs. These were not built:

| Option | Drawback |
| --- | --- |
| Timeouts of 0 | One request for each component of each path |
| A timeout of 0 only in a lookup that holds the lock | It misses the test's case, and costs each cold directory a request |
| `FUSE_NOTIFY_INC_EPOCH`, which takes no lock | It needs Linux 6.16. From memory of the source, every dentry then fails its revalidation, which detaches all mounts inside Firn and breaks `getcwd` for a moment |
| `ESTALE` for the next `GETATTR` of the inode, so that the kernel walks the path again | An `fstat` would return that error, and `O_PATH` sends no such request |

**A late inode.** In 3 seeds a thread processed a lookup over 200 ms late, and so created the kernel's inode after its invalidation had found none. An `fstat` then showed the old mode, or a `stat` a directory's
old mtime. The mount now remembers such an invalidation for 30 s, and repeats it at the next open of that inode or lookup in it. A call that sends neither keeps the limit that `journal/mount-edge-cases.md` states.

## Planted bugs

`tests/sim/plant_bugs.py` takes out these fixes one at a time.

| Removed fix | First failing seed | It shows as |
| --- | --- | --- |
| Following late replies (`bugs/late-replies.md`) | 159 | A stale name |
| Raising the kernel's size (`bugs/outdated-kernel-size.md`) | 13 | `sendfile` ends early |
| Dropping pages at a revocation (`bugs/stale-pages.md`) | 22 | Stale bytes |
| `LookupGuard` (`bugs/equal-renames.md`) | 3 | A `rename` gives `ESTALE` |
| Invalidating attributes | 1 | A stale mode |
| Draining lock queues | 66 | A `rename` of over 30 s |

Removing only `RecordCachedSource` from that guard went unnoticed in 600 seeds, also after runs with only two contested names were added. Seeds change with the code.
