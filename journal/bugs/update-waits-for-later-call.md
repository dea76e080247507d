# A growing file blocked its directory

**Found by** a model's independent test of the mount.

**How it showed.** On a healthy cluster, 24 processes appended to one file, read it, linked it and unlinked the link. Reads gave `ETIMEDOUT`, and one `unlink` took
55 s. Opens with `O_TRUNC` beside writes at the end made reads fail too.

**Cause.** The mount raises a size only after the threads of earlier replies that set it have moved on. Any uninterruptible sleep counted as part of such a reply,
except for a list of waits for the file's lock. A thread that waited for the directory's lock in its next call held up the update for 20 s, and each holder of that
lock waited for the update.

**Fix.** The list now names what the kernel can wait for while it processes a reply, which is a page. Any other sleep belongs to a later call.

**Still open.** Where the mount may not read `wchan`, every uninterruptible sleep still counts.

**Tests.** `test_growing_file_updates.py`.
