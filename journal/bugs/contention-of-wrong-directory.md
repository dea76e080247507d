# Renames queued for over 10 s behind the timeouts of cached directories

**Found by** the test suite on a busy machine. About one run in eight failed, also on tmpfs.

**Cause.** Waits of 0.85 s for a dentry's timeout added up behind the kernel's rename lock. A log of slow invalidations showed two sources.

| Cause | Fix |
| --- | --- |
| The revocation of a directory's permissions invalidates its own dentry, which needs the lock of its parent. The contention was recorded for the directory, so the parent's names stayed cached | `InvalidateEntry` records it for the directory whose lock it waits for |
| An entry remembered only the last thread whose retry had ended its grant. An earlier thread then waited for the timeout | It remembers all of them |

**Cost.** A directory's names are uncached for 10 s after any blocked invalidation, not only after one for another mount.

**Test.** `test_calls_do_not_queue_behind_the_timeouts_of_cached_directories`, unchanged.
