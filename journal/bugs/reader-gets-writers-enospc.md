# Open: a reader gets another descriptor's `ENOSPC`

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** The metadata disks were full, and a file had a buffered append. An `O_DIRECT` read of that resident file
  on the same mount gave `ENOSPC`.
- **Cause (from reading):** `FileReader::CommitWrites` ignores only `QUOTA_EXCEEDED` and `STALE`.
- **Proposed fix:** Ignore `NO_SPACE` too.
- **Test:** `test_read_succeeds_beside_a_refused_append`.
