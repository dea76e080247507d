# An ignored signal interrupts another thread during a page fault

**Found by** a model's independent test of the mount. **Open;** no fix has been tried.

**Symptom.** While the main thread waited for a restore in a page fault, a child's exit cut short another thread's blocking write to a pipe.

**Cause,** from reading. The mount holds the faulting thread with `ptrace`, and the kernel queues even ignored signals for a traced thread. Another thread is woken for them.

**Test.** `test_exit_of_a_child_interrupts_no_other_thread`, an expected failure.
