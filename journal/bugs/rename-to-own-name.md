# `rename(x, x)` failed with `ESTALE` after another mount's move

**Found by** a model's independent test of the mount.

**How it showed.** On a mount that cannot see its callers, each time that another mount had just moved the file to that name.

**Cause.** The source got a placeholder and the target the real inode, which the kernel would have taken as replaced. The retry gave its placeholders
to the source again.

**Fix.** The retry of a rename to the same name gets no placeholder. The kernel then finds one inode and returns 0.

**Cost.** None.

**Test.** `test_isolated_names.py::test_moved_file_can_be_renamed_to_its_own_name`.
