# A late `put` brought a removed volume back, and it took the copies again

- **Found by:** an independent model-written test of the connectors, on MinIO.
- **Shown by:** A gateway delivered a timed-out PUT after its volume had been repacked. The node moved the copies back
  into that object and erased their new volume. A late DELETE then removed the last one, and reads gave `EIO`.
- **Cause:** A copy that a scan had verified replaced the catalogued one, which is right for a file of the spool after a
  rollback of the catalog.
- **Fix:** A volume that is found only in the back end, without an index, is marked in the catalog before its recall.
  Its copies replace only bad or absent ones, and then move on to a new name.
- **Cost:** One more kind of key in the catalog, which 0.4.0 ignores.
- **Test:** `RemovedVolumeThatALateUploadBringsBackTakesNoCopy`.
