# A read-only mount was writable in other mount namespaces

**Found by** an independent model-written test of the operator's tools.

**How it showed.** After `mount -t firn -o ro,noexec`, a service with `PrivateTmp=` deleted a file and ran a program.

**Cause.** `mount.firn` mounted without these options and then remounted. A new mount propagates to other namespaces, and a remount does not.

**Fix.** `firn mount` has `--ro`, `--noexec` and `--nosymfollow`, and creates the mount with them. The helper passes them on.

**A regression.** A reload repeated the new flags, which 0.4.0 refuses, so such a mount could not go back. A successor no longer gets them.

**Cost.** A mount that starts read-only cannot run its test of the kernel's lock probe, which needs an `unlink`.

**Test.** `test_mount_helper_restricts_the_mount_in_other_namespaces` and `test_reload_keeps_a_mount_read_only_without_its_flag`.
