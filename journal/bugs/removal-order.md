# `firn rm` reordered paths that lead through a symbolic link

**Found by** a model's independent test of permissions.

**Symptom.** `firn rm -r latest/*/*.tmp latest` removed the link first, left most files, and exited with 0. `firn rm link link/f`
removed `f`, which `rm -rf` keeps. Paths with `..` had the same fault.

**Cause.** The command groups its paths by directory and removes them concurrently.

**Fix.** `PathDependencies` collects the names of the links that any path follows, of the directories that it leaves with `..`,
and of their ancestors. A path with such a last component runs alone, after all earlier paths and before all later ones.

**Options not taken.** Resolving all directories first is wrong for `link link/f`. Running every path that has a link alone
would end batching wherever `/home` is a link.

**Cost.** One `readlink` for each distinct directory of the paths. An unrelated path with the same name also runs alone.

**Test.** `test_removal_has_the_result_of_rm_in_the_order_of_its_paths` in `test_cli_mount_points.py`, against `rm -rf`.
