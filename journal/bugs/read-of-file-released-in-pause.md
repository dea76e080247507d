# An io_uring read failed on a file that was released during a pause

**Found by** a model's independent test of the clients.

**How it showed.** A mount was paused for over 30 s, so its open file could be released. An io_uring read then gave `EINVAL`.

**Cause.** The descriptor was cached. A page fill must not wait for a restore, and an io_uring request cannot be restarted.

**Fix.** The GETATTR that precedes a cached read holds no lock, so it waits if it finds the file released and the caller in io_uring or AIO. A first version read the
attributes separately, every 20 s for each descriptor, and missed a read that began over 2 s before the end of the outage.

**Test.** `test_asynchronous_io.py::test_read_waits_for_a_file_released_during_a_pause`.
