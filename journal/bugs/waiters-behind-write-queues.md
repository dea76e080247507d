# A change of attributes waited for every queued synchronous write

**Found by** a model's independent test of the bounds behind kernel locks.

**How it showed.** With 150 writers that use `O_SYNC` and commits of 0.4 s, `chmod` took over 30 s.

**Cause.** The kernel's lock of the file is first-in first-out, and each writer holds it for a commit. Failing the writes had been tried, and failed healthy programs.

**Fix.** Once a call has waited for 13 s, each write that gets the lock is failed unsent and restarted through `ptrace`, so its caller sees nothing. It then queues
behind the waiter, and the queued `fsync` calls find nothing to commit. A large write that has stored nothing yet is restarted instead of getting a short count.

| Option | Outcome |
| --- | --- |
| A placeholder for `chmod`, as for `unlink` | Not built. It serves neither `fchmod` nor `truncate`, and the real inode would keep its old mode |
| Restart only a call that fits into one request | Failed: the kernel splits an unaligned write at a page. A request is now known to be its call's first if the lock's previous holder was another thread |
| Restart the `fsync` request | Not built. That of an `O_SYNC` write would repeat a write that others may have read |

**Still open.** A writer that is hidden, is traced by a debugger or uses `O_DIRECT` or io_uring cannot be restarted.
A write to pages that a mapping keeps dirty still waits for their writeback with the file locked; a model's test of the fix measured 65 s for 100 of them.
A hidden `truncate` sends the requests of a `stat` before it waits, and a hidden call on a descriptor sends none, so the mount cannot know of these waiters.

**Cost.** A restarted write waits for the queue twice.

**Test.** `test_lock_holders.py::test_chmod_ends_behind_synchronous_writes_that_succeed` and `test_writes_that_let_a_waiter_pass_are_stored_once`.
