# A rename between equal names gave `ESTALE`

**Found by** seed 11 of `firn_mount_sim --takeovers`, after another change had shifted its random numbers. No takeover was involved.

**Cause.** The retry of `rename b/x a/x` found a target of another type, so `LookupGuard` took the retry as ended. But that result replaced a dentry, and the kernel
repeated the lookup. With equal names, the repeat looks like the first lookup of a new rename. The source had gone meanwhile, so the guard asked for a retry that the kernel does not make.

**Fix.** With equal names, a lookup that replaces a dentry does not end the retry. Its repeat does.

**Test.** Only that seed.
