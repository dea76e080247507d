# A write that had timed out was stored

**Found by** models' independent tests of the mount and under stress.

**How it showed.** With commits that took 10 to 20 s, up to 1 MiB of an append was stored twice, and no call failed. Writers that
repeated a failed write grew the mount's heap without limit.

**Cause.** A write buffered its data, then waited for buffer space or its commit, and kept the data after a timeout. The kernel
reported a short count, and the program appended the rest again.

**Fix.** A write waits for space before it buffers, and an append does so only at its first request. A write that waits for its
commit has a batch of its own, which a timeout removes. If that commit is already at the shard, a plain write succeeds, and
a synchronous one makes the next write, `fsync` and `close` fail.

Rejected: buffering first and removing the write after a timeout. That needs a batch for each write that waits, and with a
steadily full buffer all batches would shrink to one write.

**Cost.** A write that waits is copied once more. Not measured.

**Test.** `test_write_errors.py::test_writes_that_time_out_in_an_outage_are_not_stored` and the one after it;
`WriteThatTimesOutIsNotStored`.
