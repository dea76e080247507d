# `FIONREAD` missed another mount's truncation

**Cause.** The kernel answers `FIONREAD` on a regular file from its own size, without a request. The mount raised that size when another mount's change was announced, but lowered
it only when a later request needed that.

**Fix.** An announced truncation of a file that is open for reading starts a `ResizeCall`, and the mount counts as outdated until that has ended. So the truncation's reply waits for it, as for
outdated pages (`store-to-outdated-page.md`). The first guess was that two truncating mounts would then wait for each other's inode lock, but the shard already skips a session whose own change is waiting.

**Cost.** A truncation waits for one read of the attributes by each mount that has the file open for reading, at most 5 s. That mount's next read would have made the same call.

**Test.** `test_kernel_size_follows_a_truncation_without_a_request`.
