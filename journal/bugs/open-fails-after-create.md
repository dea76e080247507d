# `open` gave `EAGAIN` for a file that it had created

**Found by** a model's independent test, which cut off a mount with many creating processes. A repeat with `O_EXCL` then gave `EEXIST`.

**Cause.** With `default_permissions`, the kernel sends a `GETATTR` after the `CREATE`. It needed the shard, and its error became that of `open`.

**Fix.** If that read fails, the mount sends a reply that the kernel discards, so the check uses the attributes of the `CREATE`. It does so only for the creator's
first `GETATTR` of an inode that was new to the kernel, which cannot be a `stat`.

**Left.** From reading, the error remains if another hidden caller looks up the file in between, and for a squashed root, whose check also reads the ACL.

**Cost.** One map entry between the two requests.

**Test.** `test_create_before_outage.py`.
