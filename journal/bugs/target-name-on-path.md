# The move of a former ancestor gave `EINVAL` if its path had the target's name

**Found by** a model's reading of `RenameLoopGuard`; see `../directory-nodes.md`.

**Cause.** The guard recognized the lookup of a rename's target by its name, and did nothing if a directory on either path had that name too.

**Fix.** In that case it reads the thread's kernel stack: only the lookup of such a directory is inside `link_path_walk`.

**Left.** The stack needs `CAP_SYS_ADMIN`.

**Cost.** One more read of `/proc` for such a rename, if it is inspected at all.

**Test.** `test_former_ancestor_can_be_moved_to_a_name_on_its_own_path`.
