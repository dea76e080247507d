# Open: a `read` of a file with dirty mapped pages takes over 30 s in an outage

**Found by** seed 46 of `firn_mount_sim --mappings`, after an unrelated change had shifted the seeds. It was one of CTest's 150, and is now an expected failure of its own. Later changes will shift it again.

**How it shows.** All metadata nodes are paused for 40 s. A `read` waits 16 s for its `GETATTR`, and then sends no request for the next 14 s, while writes and an `fsync` of the file time out one after another.

**Probable cause.** After that reply the kernel waits for the file's dirty or locked pages. `InodeLockMonitor` does not count a blocked `read` as a waiter, so their holders keep their full timeouts.

**Proposed fix,** not tried: count such a `read`, with the time of its `GETATTR`. A reader behind a healthy but slow writer must not make that writer fail.

**Test.** `mount_sim_read_behind_writebacks` in CTest.
