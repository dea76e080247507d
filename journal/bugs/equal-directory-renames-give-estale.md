# The move of a directory that keeps its name gave `ESTALE` or `EEXIST`

**Found by** the test suite: `ESTALE` once, and `EEXIST` instead of `ENOENT` in 3 of 15 runs at a load average above 300.

**Cause.** A lookup does not say whether it is for a rename's source or target, and with equal names the caller's arguments do not either. Within 100 ms of
the revocation of any cached entry with that name, `LookupGuard` took that entry for a lost source, and the real source for an existing target. It then asked for a retry:

| When | Result |
| --- | --- |
| In the kernel's only retry | `ESTALE`, without any race |
| In the first attempt | The retry had the roles reversed, so the source got a placeholder and the target no check |

A plain rename was affected because a source without a node counted as a file, and so as another type.

**Failed attempt.** "One inode never counts as two types", from reading. The two inodes differ, and the test below failed in all four cases with that change.

**Fix.** Lookups and cached entries record their type. A retry looks for no cached source and asks for no further retry. With equal names it learns the roles from
the order of its lookups.

**Cost.** None.

**Tests.** `test_directory_takes_the_name_that_another_mount_has_just_removed` is deterministic. `test_loser_of_a_race_for_a_directory_gets_enoent` shows
the second case, and then passed 15 of 15 runs at that load. The one failure of `test_only_one_of_two_equal_renames_succeeds` has the same names and calls, but was not
itself repeated.
