# `rename` gave `EISDIR` or `ENOTDIR` for names that never existed together

**Found by** a model's independent test of the core, once.

**Cause.** Another mount removed the source and created a target of the other type between the kernel's two lookups. The kernel compares the types without
a request. `LookupGuard` handled such a lost source only for `RENAME_NOREPLACE`.

**Fix.** It also reports the target as absent if the types differ, so the shards decide.

**Left.** Hidden callers, and the limits of `equal-renames.md`.

**Cost.** None: these callers were already inspected.

**Test.** `test_rename_ignores_the_type_of_a_target_that_outlived_its_source`.
