# A process kept a dropped group for a second

**Found by** a model's audit, and reproduced by a model's independent test of the recorded faults.

**Symptom.** A server that switches its groups for each client opened a file of a group that it had just dropped.

**Cause.** `GroupCache` kept each thread's groups for a second.

**Fix.** It keeps nothing for a thread that has `CAP_SETGID`. Any other changes its groups only through `execve`.

**Cost.** Such a thread, unless it acts as root, costs one read of `/proc` for each call that its groups decide. Not measured.

**Test.** `test_change_of_groups_takes_effect_at_once` in `test_caller_inspection.py`.
