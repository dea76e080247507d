# Access times

**Problem.** Reads never changed `st_atime`, so `find -atime +90` listed files that had just been read, and a purge script would delete live data.
A model's evaluation of the product found it. The main job must not pay for the fix.

**What the mount can see.** FUSE inodes have `S_NOATIME`, so the kernel keeps no atime. A read, a mapping or an `execve` of cached pages
sends no `READ`. All of them send an `OPEN`, and a `read` also sends a `GETATTR` with its handle once the kernel's attributes have expired.

| Option | Verdict (from reading the code; none was timed) |
| --- | --- |
| Show `TieringState.use_time_ms` as the atime | It includes writes and restores, omits small files and stubs, and `utimensat` could not lower it. |
| Drop the cached pages at an open that is due, and record at the first `READ` | Exact, but each file that was just written would be read from the data nodes again. |
| A `SetAttributes` at the open | The first open of each day waits for a commit, and for each mount that caches the attributes, a paused one too. |
| Batches, as for use times | A late batch overwrites the time that `tar --atime-preserve` has set after its read. |
| **A flag in the open's request; the leader proposes an entry and does not wait for it** | Chosen. |

**How it works.** `AccessRecorder` proposes the entry before it answers the open, so the log orders it before the reader's next `utimensat`. Until it
is applied, responses get the proposed time. The entry revokes no lease, because a revocation makes later reads of the inode wait for a silent
holder. The holders get a message that nothing waits for, and the lease table keeps their leases, so that a real change still waits for them.

A client with a lease opens without a request unless the atime is outdated. Reads through an earlier descriptor check the cached attributes and send the
request in the background, at most once a second for an unchanged atime, because an mtime in the future makes every atime outdated.

That limit was per client and per open file, so it did not hold for opens: 400 of them on two mounts made 383 log entries in 0.4 s, each
with a message to every mount that cached the file. The rule itself now counts an atime under a future mtime as current for one second.

**Cost.** One log entry for each file that is read, once a day and once after each change. `stat`, `create`, `rename` and `unlink` send nothing more; a
lookup tests whether one map is empty. An open without a read counts as a use, which errs on the side of keeping a file. Directories have no atime
updates: each listing of a busy directory would cost an entry.

**Tests.** `test_access_times.py`. Two tests compared the atime across their own reads, and now read with `O_NOATIME`.
