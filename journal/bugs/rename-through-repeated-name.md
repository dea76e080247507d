# A `rename` of `b/j` to `a/j/j` gave `ESTALE`

**Found by** a model's independent test of the fixes of names: in 6 of 6,454 calls, instead of `EEXIST` or `ENOTDIR`.

**Cause.** The retry of a rename with equal names learns the source and the target from the order of its lookups. It also counted the lookup of `a/j` on the way,
so the source got the target's placeholder.

**Fix.** A lookup that the caller's kernel stack shows to be part of a path walk gets no role, and asks for no retry.

**Left.** Without `CAP_SYS_ADMIN` the mount cannot read the stack, and behaves as before.

**Cost.** Reads of `/proc` in such a retry.

**Test.** `test_rename_reports_a_target_whose_path_repeats_its_name`.
