# A killed mount never exited

**Found by** a model's independent test of mappings.

**Symptom.** A mount that was killed while it dropped dirty pages stayed as a process, and its callers hung until `umount -f`.

**Cause.** An invalidation waits uninterruptibly for a page's writeback or lock, and so for a reply of the dead mount. Its thread keeps the FUSE device open,
and the kernel aborts the connection only at the last close.

**Fix.** A child process waits for the death of the mount's main thread, and writes to the connection's `abort` file. Writing the pages before each invalidation
was rejected on paper, because a running read or a directory's lock causes the same wait.

**Cost.** One idle process for each mount. It does not help if it is killed too, or without both `/sys/fs/fuse/connections` and `CAP_SYS_ADMIN`.

**Test.** `test_killed_mount_exits_during_a_blocked_invalidation` and `test_killed_mount_exits_beside_dirty_pages`.
Neither is known to need the fix: the first passed in one run with the child process stopped.
