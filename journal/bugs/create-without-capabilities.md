# O_CREAT opened another user's private file for uid 0 without capabilities

**Found by** a model's independent test of permissions: 513 opens of a file of mode 0600 in 8 s.

**Cause.** If another mount creates the file after the kernel's lookup, the mount opens it in the `CREATE` request. The kernel checks nothing then, and the
mount took uid 0 for the superuser.

**Fix.** Unless the mode grants the access without a capability, that request fails with `ESTALE`, and the kernel's repeat finds and checks the file.

**Cost.** Root gets `ESTALE` if it loses that race twice in one call.

**Test.** `test_root_without_capabilities_cannot_open_a_private_file_during_its_creation`.
