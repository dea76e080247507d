# Open: a metadata node with a hanging disk is never replaced

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** With four metadata nodes, one follower's disk was frozen. After seven times `replacement_delay` it was
  still a voter, and `firn status` exited with 0. The death of a second node then stopped the shard.
- **Cause (from reading):** Only data nodes set `write_failure_duration_ms`, and `AssessHealth` (`map_leader.cc`) knows
  only that and silence.
- **Proposed fix:** Report the age of the oldest log write, and the time with a full log.
- **Elsewhere:** Archive nodes, and full metadata disks.
- **Test:** `test_metadata_node_with_a_hung_disk_is_replaced`.
