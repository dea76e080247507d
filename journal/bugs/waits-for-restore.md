# An open and a write waited for a restore

**Found by** a model's independent tests of the recorded limits and under stress.

**How it showed.** For a caller outside the mount's PID namespace, `open` of a released file took as long as the restore. For any caller, a
`write` waited behind a blocked `read` of the same descriptor.

**Cause.** A hidden caller's page fault cannot be suspended, so its open waited instead. And `read` holds the lock of the descriptor's position.

**Fix.** The open waits 5 s, and then gives a cached handle. The kernel gets no valid attributes for an open released file, so each `read` first sends a
`GETATTR`, without any lock, and waits there. `lseek` sends the same request with the inode locked; a probe of that lock tells them apart.
A `read` on a writable descriptor fails and is restarted after the restore, as `sendfile` is.

| Option | Outcome |
| --- | --- |
| A direct-I/O handle for the hidden caller | Not built. Its second read at one offset gives `EINVAL`, because it may be io_uring's with offset -1 |
| Let the page fill wait | A truncation would wait for the restore with the inode locked. `hidden-page-faults.md` adds it, with a check for such calls |
| `FOPEN_STREAM`, which has no position lock | Not built. It also forbids `lseek` and `pread` |

**Failed attempts,** found by a model's test of the fix.

- A hidden page fill gave `EINVAL`, which broke `sendfile`, and a `read` whose probe was blocked by another caller's `lseek`. It now gives `EINTR` after 10 ms, which
  most programs repeat, and the restore's error if that fails.
- Each queued `lseek` waited 2 s for its own probe, so a rename behind 24 of them took over 30 s. Those in front of one probe now share 6 s.

**Still open.** `read` and `lseek` send the same request, so of two
concurrent ones the mount cannot tell which holds the lock.

**Cost.** If the restore takes over 5 s, a hidden caller's `lseek` to the end takes 2 s.
Without `ptrace`, the `write` still waits.

**Test.** `test_kernel_lock_queues.py::test_hidden_caller_opens_released_file` and `test_hidden_caller_reads_released_file_after_long_restore`;
`test_hidden_copies.py`; `test_hidden_seeks.py`; `test_descriptor_sharing.py::test_write_does_not_wait_behind_a_blocked_read`.
