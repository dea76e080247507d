# An entry of the mapping registry made io_uring's reads fail

**Found by** `fsx -U` with releases: `EFAULT` in 4 of 5 consecutive runs, twice at operation 60, although fsx had no mapping of a Firn file.

**Wrong guess.** That the io_uring worker had exited before the mount opened its `maps`. The mount disables `FUSE_CAP_ASYNC_DIO`, so the worker waits for the reply.

**Cause.** A mapping counted as Firn's if any process had locked the byte of `/dev/fuse` at its device number (`MappingRegistry`). A ring is itself a shared, writable mapping.
With a lock at the ring's device number, fsx fails at operation 60 with the same log line. Without one, the same code passed 40 runs of 100 operations and ten longer ones.
Who held that lock in the failed runs is not known, so this cause is inferred. The mount's simulator did take real locks, but only at the devices 0:1 to 0:3, of which the first is that of anonymous shared memory.

**Fix.** A mapping is Firn's only if its inode number is a FID too. Those of rings and of tmpfs are far smaller. A simulated mount no longer uses the machine's registry.

**Cost.** None.

**Test.** `test_registry_entry_for_another_file_system_does_not_fail_a_read`.
