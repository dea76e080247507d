# Calls failed on released data instead of waiting

**Found by** models' independent tests of users' programs and under stress.

| How it showed | Cause | Fix |
| --- | --- | --- |
| SIGSEGV in `execve` of a program whose first page was resident | No read waited, and the loader's page fault cannot | The first read of an executed file waits until all of it is resident |
| `EINVAL` from an append through an overlay | Its copy-up splices within `open`, which the mount did not restart | Calls that can copy up are restartable |
| SIGBUS in one process while another was in `execve` of a released program | `PTRACE_SEIZE` waited for that `execve` on the only tracer thread | Each traced thread has its own tracer |
| `EINTR` from a hidden caller's read of resident data | Any signal counted as a termination | Only the wait for a restore can be interrupted |

**Cost.** One thread of the mount for each thread that waits at a page fault.

**Tests.** `test_released_programs.py` and `test_asynchronous_io.py::test_signal_does_not_interrupt_a_read_of_resident_data`.
