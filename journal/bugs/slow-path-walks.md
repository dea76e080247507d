# A deep path, or a queue of seeks, took over 30 s on a slow shard

**Found by** a model's independent test of the core, from reading.

**Cause.** Each component of a path had its own 10 s. The `GETATTR` of `lseek` holds the file's lock, but did not count for its queue.

**Fix.** The requests of one call share 25 s. Nothing marks them, so the mount samples a busy thread's system call and paths once a second. A program that
polls one path shows the same samples, but repeats its requests. For hidden callers, a request in a directory continues the walk that has just reached it.
`lseek` is inspected like the permission checks under a lock.

**Failed attempt.** The pauses between requests counted too. A model's test of the fix got `EAGAIN` from the fourth `stat` of one path at intervals of 9 s. A pause
now counts only as far as the directory's lock has had a queue. A second `open` of one path still got `EAGAIN` if the file had been open for 25 s, because the `close`
hid the pause. Each request that cannot be part of a walk now ends it.

**Cost.** A path that needs over 25 s gives `EAGAIN` each time. A hidden walk starts a new budget at a symbolic link, at `..` and at a second path.

**Test.** `test_slow_path_walks.py`, `test_repeated_calls.py`.
