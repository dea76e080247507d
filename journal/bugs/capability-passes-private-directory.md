# A capability let another user through a private directory

**Symptom.** A user other than root with `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE` read `private/public/file` while the kernel had `public` cached, and got `EACCES` otherwise.

**What is promised.** S1 gives users only what modes and ACLs allow, and the manual says that only uid 0 is privileged. 0.3.0 cached no name in a directory that some user may not search, so it always
refused. So does a mount with `root_squash`. Such a user can usually read `client.key` too, so this guards against a backup agent or an indexer, and not against an attacker.

**Cause.** `generic_permission` applies the capability, and a cached name sends no request.

| Option | Outcome |
| --- | --- |
| Honor the capability everywhere, as a local disk does | Consistent, but an upgrade would give those users every file, against the manual |
| Cache no name in a private directory | 11.5 instead of 7.1 requests for each operation of every user (`../path-walks.md`) |
| Fail the read of the directory's ACL with another error than `EACCES`, which no capability overrides | The kernel reads no ACL if the mode has no group bits |
| Give the directory an unmapped group, for which no capability applies | It stops root too, and all changes in the directory |
| Fail the thread's next request with `ESTALE`, so that the kernel looks up the whole path | `cd private/public && cat file` passes: `chdir` sends no request, and the retry starts below |
| Refuse the thread's requests below any directory that it may not search | Chosen at first. The result does not depend on the cache |

`CapabilityGuard` follows the locations in `NodeTable` to the root, with the attributes that the kernel was last given. It allows what the capability cannot have caused: a directory whose owner or group is
not mapped in the thread's user namespace, as in a rootless container, and one above a bind mount or the root of the thread. It cannot tell how a working directory was entered, so it refuses that too,
although 0.3.0 allowed it, and although the same user is allowed without the capability.

The first version refused two more calls wrongly. In a chroot, `mountinfo` lists no mount that contains the root, so every file gave `EACCES`. And a file was judged by its last cached name, so
for 30 s it stayed refused under another link or a new name. The thread's own lookup of the file now takes precedence.

**Second fix.** An independent model-written review found that no check of requests can be complete: `stat`, `access`, `chdir`, `O_PATH` and a watch of a cached name send none. So the guard is gone, and the kernel
again caches no name in a directory that some user may not search. That also ends the false `EACCES` in a working directory.

Two cheaper forms were rejected on paper. Uncached attributes of the private directory cost as many requests as the lookup. Cached names in a private directory below an equally private one are exposed to a process that works there.

**Cost.** For each such directory in a path: one `LOOKUP`, and one `GETXATTR` unless the caller owns the next directory or is root. `test_path_costs.py` counts both. A `chmod` of a directory again ends its cached names.
The first version of this fix added a `GETATTR` and a second ACL read to most walks, because a lookup that `LookupGuard` had checked lost its timeouts. It now takes them from the leases again. That check also read `/proc` at each walk after a pause. It now first probes the parent's lock, which a rename would hold.

**Tests.** `test_kernel_permissions.py`.

**A regression.** That probe first ran in every directory. A lookup that holds the lock itself waits 100 ms for it, so 64 threads that change three names made about 700 calls in 12 s instead of 3,500, and
`test_calls_do_not_queue_behind_the_timeouts_of_cached_directories` failed. Only private directories now get a probe, and none for 1 s after one that was blocked. In a directory of mode 0750 that load stays
slow, with or without probes: about 1,300 calls against 8,500 with 0.4.0, the slowest after 5 to 9 s, and `EAGAIN` in one of nine runs. All were measured on a loaded machine.
