# A detached or covered mount gave `EIO` for a shortened file

**Found by** a model's reading, and reproduced after `umount --lazy`.

**Cause.** Only a system call on the file lowers the kernel's size, and `ResizeCall` reaches it through the mount point's path. So do the mount's other own calls.

**Fix.** If the path leads to another device, and a read, fault or `lseek` needs the new size, the mount searches `/proc` for a descriptor or a mapping of the
file (`FindOpenFile`), and makes its call on that.

| Option | Drawback |
| --- | --- |
| Keep a descriptor of the root | `umount` would give `EBUSY` |
| Keep a detached clone from `open_tree` | It keeps the connection alive, so the mount would have to find out by itself when the last user in any namespace has gone. It needs `CAP_SYS_ADMIN` |
| Go through a descriptor in `/proc` (chosen) | Works only for a visible caller, and not for an update that a revocation starts |

**Still open.** It is still `EIO` if only hidden processes have the file, or if the first descriptor found is on a read-only mount. A mapping without a descriptor
needs `CAP_SYS_ADMIN`. The mount's other own calls still use the path. These are from reading.

**Cost.** None for a mount at its mount point. Otherwise one search of `/proc` for each truncation, which starts at the caller.

**Test.** `test_detached_mount_reads_a_shortened_file`, `test_detached_mount_opens_and_maps_a_shortened_file`.
