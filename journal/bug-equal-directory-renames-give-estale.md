# One of two equal renames over a directory gave `ESTALE`

**Found by** the test suite, once. It did not repeat in 7,200 further races.

**Suspected cause**, from reading. The check of `bug-rename-type-of-later-target.md` takes a source without a node under its name for a file. If that source is
now the target, the check sees two types and requests a retry, which the kernel makes only once. Only a directory with an existing target takes this path, and that is the
case that failed.

**Change.** One inode never counts as two types. That this was the cause is not confirmed. A failed inspection of the caller in `NeedsDirectoryPlaceholder` would give
the same error.

**Cost.** None.

**Test.** `test_only_one_of_two_equal_renames_succeeds[directory-existing_target]`, which shows it only rarely.
