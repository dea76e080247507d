# A reader waited for another reader's whole file

**Found by:** a model's independent test of the core.

**How it showed:** With one long read and a bulk restore on the other drives, a read of 64 KiB took 19 s instead of 0.2 s.

**Cause:** The long read had the earliest preemption time, so it was the victim. Its mover keeps a blocked reader's claim, but the
scheduler counted the drive as about to be free.

**Fix:** The preemption time includes the transfer for the assignment's readers. A drive that is still held 2 T after its
preemption counts as committed again, so another is preempted. That also covers a reader who joins a sweep, and a file on its
fourth attempt.

**Cost:** Those last two cases still wait 2 T longer than the stated bound.

**Test:** `test_restore_progress.py::test_reader_preempts_a_bulk_restore_beside_a_long_read`
