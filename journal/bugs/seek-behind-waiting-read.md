# `lseek` waited for the restore of another process's `read`

**Found by** an independent model-written test of the mount.

**How it showed.** In `{ head -c 10 & python3 -c pass; } <released`, Python reads nothing, but stayed in its first `lseek` for the whole restore.

**Cause.** A `read` locks the position of a shared descriptor. The mount stopped the reader, which frees that lock, only on writable descriptors, and not for `preadv2` with offset -1.

| Option | Outcome |
| --- | --- |
| Stop every waiting reader | Not built. Each would need a tracer thread, wait for the whole file instead of its range, and keep debuggers out |
| Stop it if the descriptor is shared | Not possible. `/proc` does not show a file's reference count |
| Search all threads for a blocked `lseek` every 5 s, while such a read waits. Chosen | The `lseek` ends after 5 s. A result lasts until the next search, so that further readers in front of it add nothing |

The first search knew a descriptor by its device, and so missed one of an overlay. It now compares only the inode number.

**Cost.** One read of `/proc` for each thread of the host every 5 s, while a `read` waits for a restore.

**Left.** A reader that the mount may not trace keeps the lock. So does one whose call has already copied resident bytes of a partly released file, because stopping it would make its count short.

**Test.** `test_seek_does_not_wait_behind_blocked_reads`, and the two tests after it, of which the last is expected to fail.
