# A second open of a moved directory got another inode

**Found by** a model that repeated a test in one thread.

**How it showed.** Two processes on one mount both held `flock` on a directory that another mount had moved.

**Cause.** The open of the new path fails once with `ESTALE`, so that its repeat finds the inode in use. The thread's calls of the next 2 s all counted as that
repeat, which must not fail again.

**Fix.** The repeat ends with its `OPENDIR`, or when the thread is in another system call. No cost is known.

**Hidden callers** share one record, so any `ESTALE` of the last 2 s still counted as theirs. Their open of a directory that is open under its former
name is now redirected once for each inode. The first version did so every time, so that `ls` in a working directory under the new name always
failed. The cost is `ESTALE` instead of a second inode if it moves again during the repeat.

**Tests.** `test_one_thread_locks_several_moved_directories_in_a_row`, and `test_locks_on_several_moved_directories_exclude` and
`test_dot_can_be_opened_while_the_directory_is_open_under_its_old_name` for hidden callers.
