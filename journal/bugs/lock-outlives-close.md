# A lock outlived its `close`

**Found by** a model's independent test with netCDF and HDF5.

**Symptom.** Reopening a netCDF-4 file for appending just after reading it failed with "HDF error", on one mount and without
a fault. With a paused leader, another mount could not open a file that had been closed.

**Cause.** A `flock` ends at RELEASE, which the kernel sends after `close` has returned and after the descriptor's
read-ahead. Only a conflict with another mount waited for it, and for a fixed 200 ms, less than a failover.

**Fix.** At a FLUSH the mount awaits the RELEASE until the reads that were running have ended, and 100 ms more. A conflicting
request on that mount waits for this and tries again. A mount lists in its polls the files whose unlock has been pending for
50 ms, and a request on another mount waits for as long as the holder does so, or has yet to attach to a new leader.
Unlocking at the FLUSH itself is wrong: it does not say whether another descriptor remains.

**Cost.** Within 100 ms of a holder's `close` of a duplicate, a request on its mount fails only after that time. An unlock on
a link with over 150 ms of delay can still arrive too late.

**Tests.** `test_lock_endings.py`.
