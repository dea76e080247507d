# An io_uring read failed on a file that was released during a pause

**Found by** a model's independent test of the clients.

**How it showed.** A mount was paused for over 30 s, so its open file could be released. An io_uring read then gave `EINVAL`.

**Cause.** The descriptor was cached. A page fill must not wait for a restore, and an io_uring request cannot be restarted.

**Fix.** The GETATTR that precedes a cached read holds no lock, so it waits, as it does for a hidden caller. It checks a file that was
resident again after 20 s, which is less than a session's timeout.

**Cost.** One more read of the attributes for each descriptor every 20 s, and up to 2 s more for a read in an outage.

**Open.** A read that starts over 2 s before the end of the outage can still get `EINVAL`.

**Test.** `test_asynchronous_io.py::test_read_waits_for_a_file_released_during_a_pause`.
