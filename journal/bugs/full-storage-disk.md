# A completely full storage disk never freed space

**Found by** a model's independent review of durability.

**Symptom.** Other data took the last blocks of the data and archive disks. Users deleted everything, and no space returned.

**Cause.** A file is removed after the sync of the index, which waited for space. The reserve was only arithmetic.

**Fix.** The index and the catalog keep a ballast file of 8 MiB, and take 64 KiB from it at each `ENOSPC`, so that a program
that is still filling the disk does not get it all. The test of a restart then found a crash: RocksDB's own log file fails an
assertion after a failed write. Its warnings now go to the process's log.

**Cost.** 512 KiB for each shard's store, which needs space to open.
8 MiB on each data and archive node. A restart on a full disk still waits for space if the index's recovery needs
more than that.

**Tests.** `test_full_disks.py::test_deletion_frees_completely_full_storage_disks`.
