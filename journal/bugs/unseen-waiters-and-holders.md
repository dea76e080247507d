# The mount missed a lock's holder, and searched for waiters too slowly

**Found by** reading, after a test of `futimens` behind a large write had failed once on a loaded machine. That failure did not repeat.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A call on a descriptor waited for a whole `write` while an unrelated process hung in `execve` | The search for waiters read `/proc/PID/stat` of each thread in turn, and that read waits for an `execve` | Another worker goes on after 100 ms, and later searches skip the thread |
| A slow search shortened the time that is left for the waiter's request | The wait was taken to have begun 3 s before the search's end | It counts from the start of the previous search |
| Unlinks behind `lseek` calls blocked their directory for over 30 s, while another mount could not commit | `lseek` sends a `GETATTR` with the file locked, which did not count as a holder's request | It counts once it has taken 100 ms, and fails when a waiter is overdue |
| A mount in a child PID namespace took the host's `/proc` for its own, and so inspected other processes instead of callers in that namespace | It checked `/proc/PID/status` for its own process id, which names another process there | It reads `/proc/self/status` |

A first version raced the `GETATTR` against a timer through a future. By reading, a write of the same mount could then pass between the size's read and the reply,
and look like a truncation. The timer now sends its own reply.

**Cost.** A hidden caller's read cannot be told from `lseek`, so it fails in the same case.

**Test.** `test_lock_holders.py::test_waiter_is_found_while_proc_blocks_for_another_process` and `test_unlinks_end_behind_seeks_that_wait_for_another_mount`;
`test_caller_inspection.py::test_mount_reports_a_foreign_proc`.
