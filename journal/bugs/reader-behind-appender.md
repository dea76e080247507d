# A reader waited until a bulk archive had filled its volume

**Found by:** a model's independent test of the core.

**How it showed:** A read of a recently archived file took 46 s, because the next archive went on with both of its volumes.

**Cause:** The scheduler saw a free drive and preempted nothing. The node queued the reader behind the appender.

**Fix:** The scheduler takes the appended volumes from the node's status, and drains the archives of the mover that holds one for
which a restore waits.

**Rejected and left:** Moving the appender to a new volume would close volumes that are mostly empty.

**Cost:** Other archives of that mover to the same node are drained too. Not measured.

**Test:** `test_restore_progress.py::test_reader_preempts_an_archive_to_its_volume`
