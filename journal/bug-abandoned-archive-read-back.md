# A reader waited for a preempted archive as long as that had run

**Found by** a model's independent test.

**Symptom.** A read of a released file took 22 s after 20 s of archiving a large file onto its volumes.

**Cause.** The preempted job still flushed, and a flush makes the drive pass over the whole incomplete copy.

**Fix.** A job omits its last flush if all claims of the batch have ended and it exceeds 2 s of transfer or 256 MiB.

**Cost.** Those volumes take no further copy, as after a mover's crash.

**Limit.** A batch that also holds a file whose claim is still valid is read back whole.

**Test.** `test_abandoned_archives.py::test_archive_gives_way_to_a_reader_of_its_volume`
