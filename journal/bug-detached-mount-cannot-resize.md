# A detached or covered mount gives `EIO` for a shortened file (open)

**Found by** a model's reading, and reproduced after `umount --lazy`.

**Cause.** Only a system call on the file lowers the kernel's size, and `ResizeCall` reaches it through the mount point's path. So do the mount's other own calls.

No fix was built.

| Option | Drawback |
| --- | --- |
| Keep a descriptor of the root | `umount` would give `EBUSY` |
| Keep a detached clone from `open_tree` | It keeps the connection alive, so the mount would have to find out by itself when the last user in any namespace has gone. It needs `CAP_SYS_ADMIN` |
| Go through the caller's descriptor in `/proc` | Works only for a visible caller, and not for an update that a revocation starts |

**Test.** `test_detached_mount_reads_a_shortened_file`, an expected failure.
