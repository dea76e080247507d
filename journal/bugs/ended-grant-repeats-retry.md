# A rename between equal names asked for a second retry

**Found by** seed 4052495 of `firn_mount_sim`, as an `ESTALE` from `rename_noreplace a/x b/x`.

**Cause.** The retry found the target, so `LookupGuard` took it as ended. But the kernel had the dentry of an earlier file and repeated the lookup. The check of
`repeated-lookup-ends-equal-rename.md` misses that, because `NodeTable` has only directories. The target had gone meanwhile, so the kernel sent the request.
That counted as a first attempt with a cached source, although the retry's own lookup had ended that grant.

**Fix.** A name whose grant the thread has ended needs no retry. `KernelCache::Suspension` already relies on that fact.

**Open.** If the source goes between the two lookups, the second one looks like a new rename with a lost source, and gives `ESTALE`.

| Option | Why it was not built |
| --- | --- |
| Resume the retry, as for unequal names | The lookup can be the source's in the reverse rename, which would then be reported as absent |
| Report the target if it has the inode of the first lookup | It can have been moved away and back, so a rare error would become a rarer wrong `EEXIST` |
| Exclude lost sources whose grant the thread has ended | Needs no guess, but the revoked and the granted names must then record who has ended them, and when |

**Tests.** `RepeatedLookupTest` in `mount_race_test`. The open case is an expected failure.
