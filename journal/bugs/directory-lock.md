# A lock on a directory excludes only one mount (open)

**Found by** a model's test of locks.

**Cause.** The kernel sends no request, and nothing that a FUSE server controls changes that:

1. `SYSCALL_DEFINE2(flock)` in `fs/locks.c` calls `f_op->flock` if it is set, and otherwise `locks_lock_file_wait`, which is local. `vfs_lock_file`
   does the same with `f_op->lock`.
2. `fuse_init_dir` in `fs/fuse/dir.c` gives every directory `fuse_dir_operations`, without a condition. That constant table has `llseek`, `read`,
   `iterate_shared`, `open`, `release`, `fsync` and the two ioctls.
3. `FUSE_FLOCK_LOCKS` and `FUSE_POSIX_LOCKS` only select a branch inside `fuse_file_flock` and `fuse_file_lock`, which belong to regular files. No mount option, and
   no flag of `INIT` or `OPENDIR`, replaces the table. Passthrough applies only to regular files.

Linux 7.3 has no further `fuse_dir_` function for locks in `/proc/kallsyms`, and the test fails there with both flags set. A second mount also gets the lock if the first has `sync` and `dirsync`.

| Option | Why not |
| --- | --- |
| Poll `/proc/locks`, and tell the other mounts | Both calls have returned by then |
| Hold a local lock on each directory that another mount has open, and release it for a waiter | `LOCK_NB` would fail although nobody holds the lock, for example beside any `ls` |
| Let only one mount at a time open a directory | `ls` would wait for every open descriptor on other hosts |

**Test.** `test_lock_on_a_directory_excludes_only_its_own_mount` asserts the documented limit.
