# `firn undelete` on a dead mount reported a missing file

**How it showed.** In an audit, a mount was killed while `firn undelete -r` started in a directory on it. The command printed
`No such file or directory` and exited with 1, so its caller did not retry, although the files were still recoverable.

**Cause.** A revalidation that the mount's death interrupts makes the kernel unhash the dentry. `getcwd` then fails with `ENOENT`, and the
command needs it for a relative path.

**Fix.** If the working directory has no path, the command opens it. That tells a dead mount, for which it exits with 75.

**Test.** `test_undelete_in_a_working_directory_on_a_dead_mount_means_retry_later`.
