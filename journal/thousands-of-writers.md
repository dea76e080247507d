# One file with thousands of writers

**How it showed.** When 3,000 mounts appended to one file or wrote blocks of it, 800 to 1,400 of them got `ETIMEDOUT`. With 768 none did.
The shard's thread was 90% busy, and needed 1.8 ms for each append. See [main-job-3000-mounts.md](main-job-3000-mounts.md).

**Two causes,** found by reading. A profile with 400 mounts on one loaded machine showed only TLS handshakes and scheduling.

| Cause | Change |
| --- | --- |
| Each commit scanned all handles of its file about ten times, often with another lookup for each | The scans visit only the handles that hold a reservation, a sole mode, late writes, pages or outdated pages. A plain writer is in none of these sets |
| A writer with pages hears of every commit until it has acknowledged the first, and a reader of every new size. The busier the shard, the later the acknowledgement, and the more revocations | Commits between two polls of a session share one revocation, with the latest size and the union of the ranges. Queries for outdated pages share one message too |

A truncation is never merged, because the mount must see the low size. Nor is a commit after a new read of the layout, whose grant carries the
earlier revocation's sequence.

**What remains.** A commit still visits each handle that is open for reading, in one pass, and an `open` for writing visits all handles once.
With 3,000 mounts the aligned writes now pass. Appends and unaligned writes still time out, although the shard's thread is under half busy.
