# Open: a read gives `EIO` while the intact replica's node is only silent

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** One of three data nodes was down during a write. It returned, a second returned with an empty disk, and
  the third was paused. The read gave `EIO`, which means that no copy is intact.
- **Cause (from reading):** `IsAbsentFromMajority` (`replica_reader.cc`) turns two denials into `NOT_FOUND`, and
  `HandleChunkError` (`file_reader.cc`) turns that into `EIO` after 8 s.
- **Proposed fix:** Give `EIO` only with the detail `kAllReplicasAnswered`.
- **Elsewhere:** `archive_source.cc` counts that error toward an archive's four failures.
- **Test:** `test_read_gives_no_eio_while_the_intact_replica_is_silent`.
