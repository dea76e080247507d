# `rm ../result` removed the wrong file

**Found by** an audit, and reproduced by a model's independent test: 59 of 60 attempts.

**How it showed.** Right after another mount had moved the working directory, `..` was still the former parent.

**Cause.** The kernel resolves `..` from its dentries, and `DirectoryFollower` moved those some milliseconds later.

**Fix.** With `default_permissions` the kernel checks the search permission of a directory before it resolves `..` in it. A move revokes the
attributes, so that check is a request, and the mount holds it until the dentry has moved. If that fails, a path with `..` gets `ESTALE`.

**Failed attempts.** Holding every `GETATTR` of a moved directory was a wait cycle with the locks of a rename. Holding only calls whose
arguments contain `..` missed symbolic links. The caller's kernel stack shows a path walk, which holds no lock.

**Limits.** If the move fails, a caller that the mount cannot see, or a `..` in a symbolic link, still gets the former parent. Without
`CAP_SYS_ADMIN`, so does such a link in a call that changes a directory. `getcwd` lags as before.

**Cost.** The first path through a moved directory waits for the move, for at most 1 s.

**Test.** `test_moved_directories.py::test_removal_through_dot_dot_follows_a_move_at_once`.
