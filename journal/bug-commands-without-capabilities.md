# `firn rm` ignored dropped capabilities

**Found by** a model's independent test of the operator's tools.

**Symptom.** As uid 0 without capabilities, `firn rm -r` removed another user's private tree, where `rm -rf` got `EACCES`.

**Cause.** Only the kernel checked capabilities, and the jobs of the control ioctl do not pass through it.

**Fix.** At a job's start, uid 0 becomes an ordinary user unless it has `CAP_DAC_OVERRIDE` and `CAP_FOWNER` in the mount's user
namespace. The credentials carry that to the shards. The mount reads it from `/proc`. For a caller outside its PID namespace it
cannot, and relies on what the command reports, so a program of that caller's own can still claim the privilege.

**Cost.** One field of the credentials, and three reads of `/proc` for each command of uid 0.

**Test.** `test_removal_targets.py::test_root_without_capabilities_cannot_remove_a_private_file`.
