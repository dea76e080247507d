# Writes to other pages discarded a mapping's stores

**Found by** a model's review of `late-writebacks.md`, whose fix had caused it, and by an independent test without any fault.

**Symptom.** A mount had dirty pages, and was paused or needed over 5 s to write them. Another mount wrote to 9 other pages, or to 2 in one commit. The
dirty pages between those failed with `ESTALE`.

**Cause.** The inode's history of changes had 8 entries, each with one range that included all of its bytes.

**Fix.** While a session may commit writes from before a recall, the history has an entry for each contiguous range, up to 2,048. A mount that gives up its
mode before its pages are written tells the shard so. From 1,024 entries on, other commits wait for that mount while it answers, so only a silent one can
meet merged ranges. The nearest ranges are merged first.

A checksum of each page at its fill would need no history. It was rejected on paper: every read through an `O_RDWR` descriptor would pay for it, and a partial
`write` to a page makes its checksum useless.

**Cost.** Meanwhile each commit rewrites an inode of up to about 60 kB. A write that waits for the late pages fails with `ETIMEDOUT` after 10 s.

**Tests.** `test_pages_of_a_paused_mount_survive_scattered_writes_to_other_pages`, `test_slow_writebacks.py`, `test_slow_commits_beside_writers.py` and `coherent_write_test.cc`.
