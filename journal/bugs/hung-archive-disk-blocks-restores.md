# Open: one archive node's hanging disk blocks restores from the other node

- **Found by:** an independent model-written test of the core under disk faults and partitions.
- **Shown by:** The disk of one archive node was frozen, and an archive was requested. A read of a released file had no
  result after 60 s. One archive blocks the files in the healthy node's open volume; archives on four shards hold all
  its four drives.
- **Cause (from reading):** The scheduler aborts a node's assignments once, when `is_stalled` turns true
  (`HandleNodeActivity` in `drive_scheduler.cc`). It then assigns the archive again, because `ChooseCopyNodes` keeps a
  failing pair if there is no other. That job holds the healthy node's volume, and waits in `Flush` without a deadline
  while it renews both leases. It does not see `DRAINING`.
- **Proposed fix:** Assign no archive to a stalled node, and abort an assignment that has been draining for too long.
- **Elsewhere:** `CopyTransfer::TransferBatch` also holds a source drive while it writes.
- **Test:** `test_restore_proceeds_beside_a_hung_archive_disk`,
  `test_hung_archive_disk_leaves_a_drive_of_the_other_node`.
