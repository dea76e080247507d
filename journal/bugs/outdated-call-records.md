# Renames that were judged by an earlier call's record

**Problem.** `firn_mount_sim` found no order for the calls on names in 5 of 5,500 seeds. The model and the checker were right each time. The kernel ends a `rename` without a request if its two
lookups show one inode, an existing target with `RENAME_NOREPLACE`, or different types. `LookupGuard` must therefore know the source when the target is looked up, and FUSE does not say which requests belong to one call.

The call that the checker names is the last that it could not place. In the seed without any fault that was a `stat`, but the wrong answer was a `rename` 2 ms earlier, which had two lookups and no request.

| Wrong answer | Cause | Fix |
| --- | --- | --- |
| Two equal renames succeed | A cached name that was revoked in the last 100 ms replaced the thread's own, later lookup of the source, and had an earlier inode | A revoked source counts as any inode, so the shard decides |
| The same, or `EEXIST`; found by reading | The thread had once found the source absent, and "no lease" compared equal to that result | An absent name is never a current source |
| `EEXIST`, in 2 seeds whose pauses played no part | The kernel had failed a retry by itself, so its record stayed. The next rename in the other direction got a placeholder for its source, and a placeholder did not count as a source | It counts, and the record ends at the lookup that the kernel will refuse |
| `ENOENT` for an existing source | The same record, with equal last components: the source was taken for the retry's target, and reported as absent | The same. A record whose names are not those of the running call is dropped too |

The last one needs no race. `test_rename_after_a_refused_retry_in_the_other_direction_finds_its_source` showed it on Linux 7.3 in its ninth call. The two seeds without a log of requests were assigned by their calls alone.

| Option | Outcome |
| --- | --- |
| Keep the thread's own lookup if it has the target's inode | It fixes the first seed, but not a source of another type, or two revoked inodes of one name |
| End a retry at any lookup that follows those of both names | Rejected. A path such as `s/../t/../s` has that sequence, and its retry would end with `ESTALE` |
| Read the paths at each `ESTALE`, to recognize the call | Rejected. It adds a read of the caller's memory to each rename of a directory, and a repeated call has the same paths |

**Test.** Seeds shift with each commit, so `mount_race_test` stops the renaming thread at each step of the model in turn, for five histories of the source. Its first version showed the first two rows in 8 of 60 cases.
It silently tested uncached names in some rounds, because a mount that has answered late gets no leases for 3 s.

**The checker** admitted the target's error for any rename of over 10 ms, a limit that the mount no longer had. It is now 100 ms. 500 seeds with three callers on two or three names on each mount passed.

## A cached source and a starved thread

If the source came from the dentry cache and the thread then got no CPU for 100 ms, the revocation no longer counted as concurrent, and the kernel gave the error of a later target.

| Option | Outcome |
| --- | --- |
| Count all revocations since the thread's previous request | Not built. It misses a lease that ends without a revocation |
| Count a revocation until its notification has got the directory's lock | Not built. The same, and a dentry that has expired gets no notification |
| Probe the directory's lock at the end of each grant | Not built. It is exact, but takes a busy directory's lock once a second |
| Inspect a thread whose lookup succeeds over 100 ms after its last reply | Chosen. If it is renaming, the names that were cached under its source's last component are looked up again |

The checker's exception for slow renames is gone, and `mount_race_test` runs each history with a delay of 5 s too.

**Cost.** One read of `/proc/TID/syscall` if a thread's first request after a pause of 100 ms is a lookup that finds its name. A busy thread pays nothing.
If the thread has yet to sleep, that read was repeated after 1 ms. The delay now starts at 30 us.

**That choice detached mounts.** The mount knows only the last component of the source, so any name `x` that had been cached and changed within 30 s, in any directory, counted as the lost source.
After `rmdir c/x`, `mv a/x b/x` from a new process got `ESTALE` for its lookup, and the kernel unhashed `a/x` with the mounts below it. `mv -n` made its open target show as deleted. Three rules now apply:

- The mount's own removal of a name ends its record, because it had the directory's lock.
- A changed name counts only if a probe does not get its directory's lock within 100 ms. A rename holds that lock from before its first lookup.
- A name with a mount at or below it always gets its true result. That also covers a concurrent revocation.

Left: if another mount has changed such a name in one of the rename's own two directories, or anywhere within 100 ms, an open target of a refused rename can show as deleted in `/proc/PID/fd`.
A probe in the second case would hold the rename lock for 100 ms in every true race.

## The second lookup of a refused target

One of 1,200 seeds, without any fault, gave `ESTALE` for `RENAME_NOREPLACE`. The retry's lookup of the target ended the record, because the kernel was going to give `EEXIST`. But the result
was another node than the dentry's, so the kernel looked the name up again, found it absent, and sent a `RENAME` that counted as a first attempt.
The record now resumes if the next request is a lookup of that name and the thread's paths are the same. Never ending it would bring back the last two rows of the first table.
