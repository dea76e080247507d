# A reader waited for a preempted archive as long as that had run

**Found by** a model's independent test.

**Symptom.** A read of a released file took 22 s after 20 s of archiving a large file onto its volumes.

**Cause.** The preempted job still flushed, and a flush makes the drive pass over the whole incomplete copy.

**Fix.** A job omits its last flush if all claims of the batch have ended and it exceeds 2 s of transfer or 256 MiB.

**Cost.** Those volumes take no further copy, as after a mover's crash.

**A second trigger.** A batch that also held a complete small file was still read back whole. A job now flushes before it starts a file of that size,
which costs one more flush for such a file. `test_batch_with_a_complete_copy_is_preempted_by_a_reader` covers it.

**A third.** A mover that was cut off from only the metadata nodes kept copying, and held the volumes that a reader needed. It now gives up a shard's claims after
10 s without a renewal. It cannot tell that from an outage of the shard, so such an outage restarts the running transfers. Asking the archive node whether anyone
waits for the drive would avoid that, but needs a further message. `test_faulty_mover_gives_up_its_volumes` covers it.

**Test.** `test_abandoned_archives.py::test_archive_gives_way_to_a_reader_of_its_volume`
