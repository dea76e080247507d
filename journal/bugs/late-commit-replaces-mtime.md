# A paused mount's buffer replaced a later mtime

**Found by** a model's independent test of the mount.

**Symptom.** One mount buffered a write and was paused. Another set the file's mtime, and the first one's commit then replaced it.

**Cause.** `utimensat` recalls the buffer, but goes on if its mount is silent. It raises no data version, so the commit saw no conflict.

**Fix.** A buffered commit names the mtime that its last write replaced. The shard keeps an explicit mtime that differs from it, if the ctime is
later than that write. A field in the inode was rejected on paper: after a session has expired, the shard knows of no writer, so each `utimensat`
would have to set it, and such an inode has no compact form as a stub.

**Cost.** 10 bytes in a commit. A `utimensat` to exactly the committed mtime is not detected, nor one that precedes the write by the two wall clocks.

**Tests.** `test_late_commits.py`: `test_late_commit_keeps_a_later_mtime` and the test after it.
