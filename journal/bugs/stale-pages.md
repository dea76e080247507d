# Reads returned overwritten bytes, zeros or another line

**Found by** a model's independent test of the mount.

**How it showed.** A lock's holder read the value from before the previous holder's write, once in about 300 locks. `stat` refreshed no page of
a file that its mount had written. A read after a write beyond the end returned zeros for another mount's block. A follower of a log got
one line at the offset of another. After a truncation under a lock, the size was too large.

**Cause.** Pages were dropped only at an `open`, a lock or a `stat`, and never while the mount counted as the file's writer, because it could not
tell its own data versions from others'.

**Fix.** The response to a commit gives the previous data version, and any other step marks the pages as stale. With `FUSE_AUTO_INVAL_DATA` each
cached read needs valid attributes, which a remote commit revokes, and the mount drops stale pages before it answers that `GETATTR`. This also covers
descriptors that were open before the sharing began, which direct I/O could not. The kernel drops all pages when it applies a new mtime, so a writer's
mount makes it discard those replies. After a cached `RWF_APPEND`, the size is raised only under the inode's lock. A lock's attributes reach the write
buffer, and lower the kernel's size.

A mapping and `sendfile` use pages without any request. So the shard remembers which handles have read the layout, and sends them one revocation at
the next change, whether or not they have a lease. The mount drops the pages before it acknowledges, unless a page fill is running, which may be
waiting for that change.

An independent test then found three faults of this fix. A read failed after 10 s of an outage instead of 20 s, because its `GETATTR` had the timeout of
calls on names. A mount's own truncation counted as a remote change. And every invalidation wrote dirty pages one commit at a time, so that `stat` beside a
mapping of 24 MiB took 44 s. Those pages now share a commit unless another mount writes the file, and the kernel gets no new mtime while it may have any.

**One stall.** The prototype once failed a call with `ETIMEDOUT` after 5 s, at a load average of about 200, and 22 minutes of stress did not repeat it. The
likely cause, from reading, is a cycle. `lseek` holds the inode's lock while its `GETATTR` waits 5 s for an update of the pages. The update waits until the thread of an
earlier reply has moved on, and that thread looks busy because its next call waits for the same lock. The mount broke the cycle only if it could read the
system call of the `lseek` thread within 1 s, which fails if that thread gets no CPU. Now a thread whose `wchan` shows a wait for such a lock counts as having moved on.
No test shows this, because the stall was not reproduced.

**Cost.** In the prototype, cached reads of 4 KiB fell from 603,000 to 25,700 a second in a file that their mount has written and still has open for
writing, because each sends a `GETATTR`. Other cached reads did not change beyond the noise. A cached read now waits for a shard that is out of reach.

**Tests.** `test_shared_files.py` and `test_mapping_conflicts.py`.
