# A read gave `EIO` while the intact replica's node was only silent

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** One of three data nodes was down during a write. It returned, a second returned with an empty disk, and
  the third was paused. The read gave `EIO`, which means that no copy is intact.
- **Cause:** `IsAbsentFromMajority` (`replica_reader.cc`) turns two denials into `NOT_FOUND`, and
  `HandleChunkError` (`file_reader.cc`) turns that into `EIO` after 8 s.
- **Fix:** Unless all replicas have answered, the chunk counts as unreachable. The same holds for an archive, which
  counted that error toward its four failures.
- **Cost:** While a replica's node is down, the read of a lost chunk gives `ETIMEDOUT` after 20 s instead of `EIO` after 8 s.
- **Test:** `test_read_gives_no_eio_while_the_intact_replica_is_silent`.
