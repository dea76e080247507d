# An archive node that had not read its back end confirmed an empty shard

- **Found by:** an independent model-written test of the operator's tools.
- **Shown by:** All nodes started on empty disks, and the indexes took 20 s to download. The shard served an empty root,
  and new files took the FIDs of the archived ones. After `purge_delay` the nodes removed every volume.
- **Cause:** A node reported the highest FID of its still empty catalog, and the shard waited only 2 s for the reports
  of further nodes.
- **Fix:** A shard without any history begins its first branch only once each archive node with a back end can list its
  copies, or a report contradicts it. Waiting after that branch was rejected on paper: a successor could not tell a
  shard that has never served from an idle one, without a new record that a cluster of a lower feature level may not
  store.
- **Cost:** The first start of a new cluster needs all its archive nodes that have a back end.
- **Test:** `test_unread_backends.py`.
