# A retirement or drain left an imported file with one copy

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** Files were imported with one location. Their volume was retired and removed, or their node was replaced.
  `firn fsck` passed, and after one node got an empty disk they gave `EIO`.
- **Cause:** An object with the id of an import never got a second copy, even after its only one had moved into a spool.
  `fsck` compared only the locations that an object had, and so accepted one location, or two in one failure domain.
- **Fix:** Another node adds its copy before the imported location is given up. A location is replaced only while the
  remaining one is confirmed. The nodes repair, and `fsck` reports, each object that lacks its redundancy. See [the
  design](../archive-redundancy.md).
- **Cost:** A retirement or drain of such files writes two copies, and waits for a second node. A cluster that gains a
  second failure domain copies one half of its archive there.
- **Test:** `redundancy_test.cc`, `test_archive_redundancy.py`, and
  `test_drain_gives_an_only_imported_copy_two_holders`. The last replaces a test that asserted the single copy.
