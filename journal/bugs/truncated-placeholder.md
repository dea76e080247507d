# A truncation by a file's new name missed its open descriptors

**Found by** a model's independent test of the mount.

**How it showed.** On a mount that cannot see its callers, a descriptor still read the old data after `truncate` by a name that the file had just
got, and a write at the end left zeros before it.

**Cause.** The first lookups of the new name get a placeholder, which is a second kernel inode. The kernel truncated that one, while the mount
recorded the real inode as truncated.

**Fix.** A placeholder refuses a change of the size with `ESTALE`, as it refuses an open. The retry gets the real inode.

**Cost.** One more path walk for such a call.

**Test.** `test_isolated_names.py::test_truncation_by_a_new_name_reaches_an_open_descriptor`.
