# A late lookup moved a directory's dentry back

**Found by** `firn_mount_sim`, in 1 of 2,500 seeds: `stat` of a directory gave `ESTALE`. One earlier run in 5,500 had shown the same error, and its seed was lost.

**Cause.** A thread got the directory's node under its old name, and then no CPU. Another mount moved the directory, and `DentryMover` moved the dentry. When the thread ran, `d_splice_alias` moved it back.
`NodeTable` still had the new name, so an application's lookup had to move the dentry, which fails with `ESTALE` while the rename lock or the old parent is busy.

| Option | Outcome |
| --- | --- |
| Probe the old parent's lock before the move | Not built. It is exact, because the thread holds that lock, but each move would wait for any slow lookup or listing there |
| Move again after that probe | Not built. The error remains in between |
| Let the mover's lookup wait for each thread whose last lookup has returned the directory under another name | Chosen. After 1 s the move fails, and the next check repeats it |

**Cost.** For each component of a move's path, one pass over the threads' records, and a read of `/proc/PID/stack` for each such thread.

**Test.** `MoveRaceTest` of `mount_race_test`. It showed the error with a delay of 2.5 s, and not with 60 ms. With the fix, 3,000 further seeds passed, half of them with split directories.
