# A read missed its own thread's write

**Found by** `firn_mount_sim`, in 1 of 1,200 seeds.

**How it showed.** A thread wrote a block of a file that no other mount was writing, and its next `read` returned the old bytes.

**Cause.** The kernel copies a write into a valid page and unlocks that page before it sends the request. The writer then had no CPU for 25 ms. Another thread opened the file, which dropped
the pages, and read it, which filled the page with the old bytes. `../kernel-model.md` has the same race, but its fix applied only beside another mount's writer.

**Fix.** A sole writer's request drops its pages too, if another thread's fill has overlapped them since the writer's last reply. The first version also required that the mount had had pages
dropped, and so missed a page that the kernel reclaims or that `POSIX_FADV_DONTNEED` drops.

| Option | Outcome |
| --- | --- |
| Drop after any overlapping fill | The drop causes the next fill, so beside `tail -f` each write would drop its page, and each read would wait for a commit |
| The same, except for the first fill after such a drop | Chosen. A write to a part of an absent page keeps that page locked, so that fill cannot have followed the copy |
| Compare the page by `FUSE_NOTIFY_RETRIEVE` | Not built. It returns nothing beyond the kernel's size, so it cannot check an extending write |
| Copy the data again by `FUSE_NOTIFY_STORE` | Not built. It waits for a page that the write keeps locked, and could then undo a later write |

**Cost.** Beside `tail -f`, one more invalidation and fill for each page. If one thread rewrites a whole page and another reads it in turn, each write drops it. Not timed.

**Tests.** `RefillRaceTest` of `mount_race_test`, and `refilled_pages_stay` in `tests/sim/plant_bugs.py`.
