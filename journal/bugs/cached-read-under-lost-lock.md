# A holder that had lost its lock read cached bytes

**Found by** a model's independent test of the clients.

**Symptom.** After a pause of 30 s, the former holder's cached reads returned outdated bytes and its `fsync` succeeded. Only
uncached reads gave `EIO`.

**Cause.** Only reads and writes that reached the client checked the locks.

**Fix.** The client keeps no attribute lease on a file with lost locks. So the kernel asks for the size before each cached
read, and that request fails. `fsync` checks too.

**Cost.** Pages that are already mapped stay readable.

**Tests.** `test_lock_faults.py::test_cached_read_fails_after_the_lock_is_lost`.
