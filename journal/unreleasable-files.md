# Files that the policy may not release

**Problem.** A model's evaluation filled the tier in two ways, and other users got `ENOSPC`: with `norelease` on an ordinary user's directory, and with archived
files of 60 kB. The user could also clear root's `noarchive`. Reading the code gave a third way: pin an empty file, which then grows without a limit.

## Flags

| Option | Verdict |
| --- | --- |
| Only root sets flags | Users lose `noarchive` for their scratch data. |
| The policy ignores flags beyond the limit | It would archive scratch data, and release files whose flag says otherwise. |
| **A user's flag counts as a pin of the file's owner** | Chosen: one limit, and the totals and `firn status` exist already. |

Two more bits of `hsm_flags` say that a user has set the flag, so inheritance and backups carry them. Flags from before 0.4.0 have no such bit and count as root's.
The owner is charged instead of the setter, because that needs no uid in the inode, and the owner can always clear the flag.

A flag is mostly inherited by an empty file, so the limit must hold at each commit. Beyond it, the growth of a flagged file fails with `EDQUOT`. A pin
ends instead: any reader can pin a file, and must not be able to fail its writer. An undelete drops a user's flag, because it has no limits at hand, and deleting and undeleting
would otherwise pass any limit.

**Cost.** Each commit reads its inode once more on the leader. Each directive has the other shards' totals for all users, not only for those with a request.
A user can still keep files open; limiting that would fail running jobs.

## Small files

Releasing them with the others, by age, would send source trees to tape for almost no space. So the allocator adds the small queues only while the listed candidates and the
files in transfer cannot bring the usage below the high watermark, and stops at that watermark. A later start, halfway to the capacity, was rejected: the
tier counts as exhausted 3 s after no large file is left, and a large commit would then fail although small files could make room.

**Tests.** `test_unreleasable_files.py`
