# A crash left a part of a flagged append

**Found by** a model's independent test of the clients.

**How it showed.** Another thread's `close` committed the first request of an `RWF_APPEND` write of 70,000 bytes. After a kill of the
mount, the file ended inside that record.

**Cause.** A sole writer's requests were not inspected, so each counted as a whole write.

**Fix.** A request at the end of the file is inspected if it looks like a first part: it is full, or ends a partial page.

**Cost.** One read of `/proc` for each such request. Page-aligned writes of under 1 MiB have none.

**Test.** `test_descriptor_sharing.py::test_crash_of_the_mount_leaves_whole_appends`.
