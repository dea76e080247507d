# `firn rm` ignored dropped capabilities

**Found by** a model's independent test of the operator's tools.

**Symptom.** As uid 0 without capabilities, `firn rm -r` removed another user's private tree, where `rm -rf` got `EACCES`.

**Cause.** Only the kernel checked capabilities, and the jobs of the control ioctl do not pass through it.

**Fix.** At a job's start, uid 0 becomes an ordinary user unless it has `CAP_DAC_OVERRIDE` and `CAP_FOWNER` in the mount's user
namespace. The credentials carry that to the shards. The mount reads it from `/proc`, with the supplementary groups.

For a caller outside its PID namespace it has the kernel decide (`CapabilityProbes`). The command opens a file that exists only in the kernel, with mode 0
and the highest uid, with `O_NOATIME`. That needs `CAP_FOWNER`, and `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH`, over that uid. The weaker pair is enough,
because `CAP_FOWNER` can change any mode.

| Option | Why not |
| --- | --- |
| The command reports its capabilities | The first fix. A second independent test broke it with a user namespace and with a PID namespace, and any program could lie. It also omitted the groups |
| Open the probe for writing, or set an attribute on it | Fails on a read-only mount, where root still runs `firn fsck` |
| Read a `trusted.*` attribute | Needs `CAP_SYS_ADMIN`, which a container's root lacks |

**Cost.** One field of the credentials, and three reads of `/proc` for each ioctl of uid 0. A hidden uid 0 makes one more ioctl and an `open` for each command.

**Test.** `test_removal_targets.py::test_root_without_capabilities_cannot_remove_a_private_file`, and `test_commands_in_containers.py`.
