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

**Open.** If the source comes from the dentry cache and the thread then gets no CPU for 100 ms, the revocation no longer counts as concurrent. That matters only if the target is another inode. Counting all revocations
since the thread's previous request would cost each new process a read of `/proc`, and would still miss a lease that ends without a revocation. From reading, a blocked invalidation had the same effect, so its end now counts too.
