# A mapping under a lock undid another mount's write

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** A process locked a page with `fcntl`, mapped it and stored two bytes. Another mount wrote and synced other bytes of that page without a lock. The
writeback restored their old value, and no call failed.

**Cause.** Pages inside an exclusive lock got no snapshot and were written whole, although locks are advisory.

**Fix.** The exception is removed.

**Failed attempt.** At first a lock kept the snapshots, and so limited the cache to 16 MiB: 20,000 random loads took over 90 s instead of 0.4 s. They now end
at that size unless another mount has the file open for writing.

**Cost.** Beside another writer, the limit applies to locked pages too, and scattered stores to them need a merge.

**Test.** `test_locked_mappings.py`.
