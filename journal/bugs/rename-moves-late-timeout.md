# A renamed name stayed cached without a lease

**Found by** `firn_mount_sim`, in 1 of 4,000 seeds: `stat` found a directory under a name from which another mount had moved it.

**Cause.** A thread got no CPU for 240 ms after the reply to its lookup of `x`. Meanwhile another thread renamed `x` to `y`, after waiting 100 ms for that reply. The first thread then started the timeout of the dentry, which
the kernel moves to `y`. The mount noticed the late thread, but invalidated only `x`.

| Option | Outcome |
| --- | --- |
| The rename waits for the thread | Not built. It holds the directory's lock, and the wait has no bound |
| The rename waits for the dentry's timeout | Not built. It would cost 1 s on any busy machine, and the thread can be later still |
| Invalidate the target too | Chosen, both for a reply that is processed during the rename and for a later one |

**Second fix.** At first the mount had no lease on the target, so another mount's change did not wait for that invalidation. The test passed only by the phase of an 8 ms poll, and failed when another
change removed a request. The target is now leased and tracked like the reply's own names. The same test then showed a reply that was processed after the rename's own lookup, which still counted as the end of the grant.

**Test.** `MoveRaceTest.LateLookupOfTheSourceDoesNotCacheTheTarget`.
