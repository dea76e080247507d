# A read missed its own thread's write

**Found by** `firn_mount_sim`, in 1 of 1,200 seeds.

**How it showed.** A thread wrote a block of a file that no other mount was writing, and its next `read` returned the old bytes.

**Cause.** The kernel copies a write into a valid page and unlocks that page before it sends the request. The writer then had no CPU for 25 ms. Another thread opened the file, which dropped
the pages, and read it, which filled the page with the old bytes. `kernel-model.md` has the same race, but its fix applied only beside another mount's writer.

**Fix.** A sole writer's request drops its pages too, if since the previous write the mount may have had pages dropped and a fill may have overlapped them, and a fill has arrived since the thread's last reply.

| Option | Outcome |
| --- | --- |
| Drop after any overlapping fill | Not built. The drop causes the next fill, so beside `tail -f` each write would drop its page, and each read would wait for a commit |
| Compare the page by `FUSE_NOTIFY_RETRIEVE` | Not built. It returns nothing beyond the kernel's size, so it cannot check an extending write |
| Copy the data again by `FUSE_NOTIFY_STORE` | Not built. It waits for a page that the write keeps locked, and could then undo a later write |

**Left,** from reading. The mount does not learn of a page that the kernel reclaims, or that `POSIX_FADV_DONTNEED` drops, inside that window.

**Cost.** At most one invalidation after each open, unlock or change by another mount. Not measured.

**Test.** `refilled_pages_stay` in `tests/sim/plant_bugs.py`. The seed passes with the fix.
