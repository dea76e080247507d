# An ignored signal interrupts another thread during a page fault

**Found by** a model's independent test of the mount. No fix is possible, so the manual states the limit.

**Symptom.** While the main thread waited for a restore in a page fault, a child's exit cut short another thread's blocking write to a pipe.

**Cause,** from reading. The mount holds the faulting thread with `ptrace`, and the kernel queues even ignored signals for a traced thread. Another thread is woken for them.

`sig_ignored` in `kernel/signal.c` returns false if `t->ptrace && sig != SIGKILL`, whatever the tracer's options. So no fix can keep the thread traced. These were rejected on paper:

| Option | Drawback |
| --- | --- |
| Defer the page fill | It keeps the page locked, which breaks the 30 s bound (`../page-faults.md`) |
| Trace the other threads too | The signal wakes them all the same, and a partial write cannot be restarted |
| Make the thread enter a sleep, and detach | Its registers would be lost if the mount died |

**Test.** `test_exit_of_a_child_interrupts_no_other_thread` asserts that a `read`, and a page fault under `restore_on_open`, interrupt nothing. Its plain page fault is an expected failure.
