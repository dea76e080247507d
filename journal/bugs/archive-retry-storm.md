# A full or failing archive node was retried without limit

**Found by:** models' independent tests of the archive tier and of leads from reading the code.

**How it showed:** With one full node, 2,000 requests reached attempt 558, and their tombstones used up the disk's reserve. A node
with a read-only `volumes/` was chosen again and again beside two healthy ones, without an error anywhere.

**Cause:** A job failed only its unflushed files, and only for `ENOSPC`. The other claims ended as cancelled, which is not
counted, and each left a purge record. The placement knew only reachability and free space.

**Fix:** Any lasting error of a node fails all claims of the job. An attempt that has sent nothing leaves no purge record. A node
reports its write errors, the placement avoids it with a backoff, and `firn status` names it.

After that, a deletion on the full node still took 88 s to free its space, because one live copy shared the volume. A full node
now queues a sparse volume after 5 s instead of `repack_delay`.

**Cost:** Without enough healthy nodes, an archive fails with `EIO` after about 14 s of write errors, where it used to wait.

**Test:** `test_archive_node_failures.py`: the tests of a full archive and of a node that fails its writes
