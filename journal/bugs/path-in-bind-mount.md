# `firn path` printed another file's path in a bind mount

**Found by** a model's independent test of permissions.

**Symptom.** In a bind mount of a subdirectory, `firn path` and `firn hsm queue` appended the path from the file system's root to
the bind mount's point. The result named another file or none, with exit status 0.

**Cause.** The commands took the highest directory of the same device for the root.

**Fix.** `FindNamespacePath` translates a path with the `root` field of `/proc/self/mountinfo`, tries the other mounts of the
file system if the given one does not show it, and rejects a path that another mount covers. Without a path, `firn path`
fails, and the queue shows the FID.

**Cost.** None.

**Tests.** `test_printed_paths_name_the_file_in_a_bind_mount` and `test_queue_names_the_file_in_a_bind_mount` in
`test_cli_mount_points.py`.
