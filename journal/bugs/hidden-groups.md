# A hidden caller lost its supplementary groups

**Found by** a model's independent test of mounts in a PID namespace.

**How it showed.** A member of a file's group got `EACCES` for mode 0640.

**Cause.** The mount reads groups from `/proc`. Without them, it and the shards granted only what every set of groups would.

**Fix.** The kernel has already checked the call with the real groups. `Credentials.is_checked_by_kernel` makes the second check grant what some set
would, and accept the `chgrp` and the setgid bit that the kernel has let through. It is a new field, so older log entries give the same state. It is not set where the kernel has checked
nothing: for `firn` commands, and for an `O_CREAT` that finds another mount's new file, which has the kernel repeat its lookup after a denial.

**Left.** A write or a new ACL still removes a setgid bit that membership would keep, because libfuse passes on neither flag of the kernel.

**Cost.** None is known.

**Tests.** `test_supplementary_groups_count_for_a_hidden_caller`, `test_invisible_caller_gets_what_its_groups_grant`, and the permission tests with `--isolate-mounts`.
