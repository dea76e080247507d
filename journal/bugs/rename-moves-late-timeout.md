# A renamed name stayed cached without a lease

**Found by** `firn_mount_sim`, in 1 of 4,000 seeds: `stat` found a directory under a name from which another mount had moved it.

**Cause.** A thread got no CPU for 240 ms after the reply to its lookup of `x`. Meanwhile another thread renamed `x` to `y`, after waiting 100 ms for that reply. The first thread then started the timeout of the dentry, which
the kernel moves to `y`. The mount noticed the late thread, but invalidated only `x`.

| Option | Outcome |
| --- | --- |
| The rename waits for the thread | Not built. It holds the directory's lock, and the wait has no bound |
| The rename waits for the dentry's timeout | Not built. It would cost 1 s on any busy machine, and the thread can be later still |
| Invalidate the target too | Chosen, both for a reply that is processed during the rename and for a later one |

**Left.** The mount has no lease on the target, so another mount's change does not wait for that invalidation. The old name is visible from the thread's return until the mount has noticed it, and no longer for up to 1 s.

**Test.** `MoveRaceTest.LateLookupOfTheSourceDoesNotCacheTheTarget`.
