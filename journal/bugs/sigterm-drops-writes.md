# SIGTERM dropped buffered writes

**Found by** models' independent tests of the core, the mount and the clients.

**How it showed.** If its buffer needed more than 5 s, the mount exited with 0, logged nothing, and the files were short. Dirty mapped
pages were always dropped.

**Cause.** A fixed timeout whose result was ignored, and no writeback.

**Fix.** The mount first makes the kernel write back each open file. It then waits until 20 s have passed without an upload, logs
each file that is left, and exits with 1.

**Cost.** In an outage, the exit takes up to 35 s instead of 5.

**Test.** The two SIGTERM tests of `test_slow_writes.py`; `test_mapping_writeback.py::test_sigterm_commits_changes`.
