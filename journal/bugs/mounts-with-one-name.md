# A mount ended the session of another with the same name

**Found by** a model's independent test of the clients.

**Symptom.** A second mount with the same host name and path, as in a container, took a paused mount's lock after 4 s instead
of 30 s.

**Cause.** The shard took an equal name for a restart of the same mount.

**Fix.** The name counts only together with the kernel's boot id and the mount namespace.

**Cost.** After a reboot, or a restart in a new mount namespace, the former session lasts its full 30 s.

**Tests.** `test_lock_faults.py::test_lock_survives_a_short_pause_beside_a_mount_with_the_same_path`.
