# The mount's worker pool deadlocks behind inode locks

**Found by** a model's independent test of the mount.

**Symptom.** Another mount shortens 600 files that are open here, and 600 threads call `lseek(SEEK_END)` at once. In 3 of 4 runs
most calls never returned.

**Cause.** Each `lseek` holds its inode's lock, and starts a `ResizeCall` that waits for that lock on one of the 256 shared workers. The
reply to the `lseek` first reads `/proc` on a worker of the same pool.

**Fix.** Every `OwnCall` runs in a pool of its own, so no wait for a kernel lock can occupy a worker that a reply needs for `/proc`.
That alone still gave `ETIMEDOUT` in 3 of 4 runs, because each resize polls every 200 µs on the event loop. The interval now grows
with their number, and an `lseek` is not restarted while its resize has no thread.

**Failed attempt.** With 2,048 threads, so that no resize is queued, the test took 20 to 28 s instead of about 5 s.

**Cost.** Up to 256 more threads.

**Test.** `test_seeks_on_many_truncated_files.py`.
