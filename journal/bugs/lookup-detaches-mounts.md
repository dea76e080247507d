# A lookup of a moved directory's old name detached the mounts inside it

**Found by** a model, while it fixed `moved-container-root.md`.

**Cause.** If a revalidation finds no inode or another one, the kernel calls `d_invalidate` on the dentry that the thread holds, which detaches all mounts below it.

| Option | Outcome |
| --- | --- |
| Move the dentry before the reply | The kernel invalidates the moved dentry |
| Reply with an error that keeps the dentry | The program gets it instead of `ENOENT` |
| Confirm the dentry, and fail the next request with `ESTALE` | Not built: an `O_PATH` open sends no next request, and would succeed |
| Move the dentry, reply `ENOMEM`, and restart the system call with `FaultSuspender` | Chosen |

**Fix.** `DirectoryFollower` remembers for 3 s the name from which a move has started. If a mount may be below it, each thread that looks it up repeats its
call until the move has ended, and once more. A repeat releases the parent's lock, so the move also succeeds beside an `rmdir` or a `mkdir` of the old name.

A later independent test found two holes: the list of mounts could be a second old, and the record of another directory's move from the same name
suppressed the move. The lookup now reads the list again, and compares the record's node. A move also drops a list that has its former name, for a second
move that follows at once (`test_inner_mount_after_two_moves.py`).

**Left.** The mounts are still detached by a caller that the mount cannot see or trace, by `execve` and io_uring, and if the mount point itself is renamed.

**Cost.** The lookup of a used directory that another mount has moved or removed reads the mount tables, for about a tenth of the time at most, so a mount that is made within ten times that duration after the previous such lookup can be missed. Not measured.

**Tests.** `test_inner_mount_survives_a_lookup_of_its_old_path` and `test_inner_mounts_survive_the_moves_of_successive_directories`.
