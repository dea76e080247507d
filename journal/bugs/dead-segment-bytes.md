# Deleted small files filled the disks at a usage of 55%

**Found by** a model's independent test of the core.

**Symptom.** With two of every five files of 256 KiB deleted, writes failed with `ENOSPC` for good, and the policy released
nothing.

**Cause.** A shared segment was compacted only when at most half of it was live, also on a full disk.

**Fix.** The index has a second list, of the segments that are at least an eighth dead. They are compacted while under a sixth of
the disk is available. Such segments then take at most 8/7 of their chunks, so a tier at the default high watermark fits.

**Cost.** Freeing a byte can then write seven. A node with such a segment measures its disk every 2 s. Segments of 0.2.0 enter the
list when they next lose a chunk.

**Test.** `test_unused_disk_space.py::test_policy_frees_disks_that_deleted_small_files_have_filled`.
