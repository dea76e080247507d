# A mount crashed when it moved a placeholder's dentry

**Found by** the full test run, after the fix for moved directories in containers. No release had it.

**Symptom.** With 64 threads that create, rename and remove directories on two mounts, a mount died with SIGSEGV in about 10 of 24
runs on a busy machine, and its callers hung.

**Cause.** `DentryMover::AddDirectory` read the last location of the node that it moves. A placeholder has none, and can be in use as a
directory.

**Fix.** Such a node is moved without the comparison of parents, as before. It costs nothing. 48 of 48 runs then passed.

**Test.** `test_calls_do_not_queue_behind_the_timeouts_of_cached_directories` in `test_rename_races.py`.
