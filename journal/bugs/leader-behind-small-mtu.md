# Open: a leader whose link drops large frames keeps its shards

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** The cluster used an MTU of 9,000, and one metadata node's link had 1,500. Beside 100 small calls a
  second, a `write` and `fsync` of 4 KiB gave `ETIMEDOUT`, and the node still led. With idle mounts a failover followed
  within 4 s.
- **Cause (from reading):** Probes, heartbeats and small calls arrive, so `ReachabilityTable` declares the node
  reachable again at once, and the retry goes to it directly. No large message reaches its log, so Raft and
  `HealthMonitor` see no fault.
- **Proposed fix:** Pad the health probes beyond the MTU, so that the node counts as impaired.
- **Test:** `test_write_succeeds_if_the_link_of_a_leader_drops_large_frames`.
