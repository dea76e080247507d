# Open: a data node that reaches only the metadata nodes is never replaced

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** One of four data nodes was cut off from the mounts, movers and other data nodes. After seven times
  `replacement_delay`, 29 of 40 new chunks had two replicas. `firn status` did show the pending repairs.
- **Cause (from reading):** Its heartbeats arrive, and report no write failure.
- **Proposed fix:** Report for how long all its fetches from peers have failed, and treat that like a write failure.
- **Test:** `test_data_node_that_reaches_only_the_metadata_nodes_is_replaced`.
