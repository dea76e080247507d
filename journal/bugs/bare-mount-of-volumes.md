# A bare mount point of only the volumes made copies lost

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** With `*.volume` on tape and the other objects on disk, as the manual advises, an unmounted tape file
  system gave `EIO`. Volumes were stored below the mount point and left the spool. A node also started on a store that
  had only the small objects.
- **Cause:** The one identity object was on the disk, and so proved nothing about the volumes' medium.
- **Fix:** A second identity object has the suffix `.volume`. A store of 0.4.0 gets it only while one of its volumes is
  visible. New settings are refused if the store lacks any stored volume. The other volumes as witnesses, without a new
  object, were rejected on paper: they cannot tell the loss of an only volume from a bare mount point, and do not
  protect the first upload.
- **Cost:** One more object, and one more `stat` for each listing. A store of 0.4.0 that has lost all its volumes before
  the upgrade counts as an outage.
- **Test:** `backend_evidence_test.cc`, and a new fault of `firn_sim --backend`.
