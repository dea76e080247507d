# A mapping under a lock undid another mount's write

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** A process locked a page with `fcntl`, mapped it and stored two bytes. Another mount wrote and synced other bytes of that page without a lock. The
writeback restored their old value, and no call failed.

**Cause.** Pages inside an exclusive lock got no snapshot and were written whole, although locks are advisory.

**Fix.** The exception is removed.

**Cost.** Those pages count toward the 16 MiB of cached pages that a file with snapshots keeps, and scattered stores to them need a merge.

**Test.** `test_locked_mappings.py`.
