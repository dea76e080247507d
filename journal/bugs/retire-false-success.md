# `volume retire --wait` succeeded with the only copies on the volume

**Found by:** a model's independent test of the archive tier.

**How it showed:** The node restarted without its catalog during the retirement of an imported volume. The command exited with 0,
the operator removed the volume, and its files gave `EIO`.

**Cause:** The node took a volume that its catalog lacked for one that it had emptied. An imported volume enters a new catalog
only with its copies.

**Fix:** A request for one of the node's imported volumes creates the record, and so the scan of the shards. That scan fetches the
newest map before it ends, so a node with an old disk misses no added shard.

**Cost:** A node that restarts between the end of a retirement and the command's next poll scans the shards once more.

**Test:** `test_imported_volumes.py::test_retire_waits_for_the_copies_after_the_loss_of_the_catalog`
