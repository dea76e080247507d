# An outage discarded dirty pages with many scattered stores

**Found by** a model's test of the fix in `kernel-drops-dirty-pages.md`, which had made it worse.

**How it showed.** Another mount had a mapped file open for writing, and each of 64 dirty pages had 500 changed ranges. An `ftruncate` during an outage of 24 s
discarded all of them, and an `fsync` 63. The next `msync` gave `ETIMEDOUT`, and the one after it succeeded.

**Cause.** A writeback with over 64 ranges is merged with the file's content and committed at once. If that timed out, nothing was buffered, unlike for other writebacks.

**Fix.** After such a timeout the separate ranges are buffered. The writeback still reports the timeout, and does not wait a second time.

**Cost.** Each of those ranges becomes an extent until the file is compacted.

**Test.** `test_shared_mapping_resized_in_outage.py`.
