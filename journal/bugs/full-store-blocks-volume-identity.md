# A full store could not be freed after the upgrade

- **Found by:** an independent model-written attempt to break the fixes of the archive, before their release.
- **Shown by:** A node of 0.4.0 whose store was full removed no volume after its upgrade, and `firn fsck` failed.
- **Cause:** Each listing failed while the node could not store the volumes' identity object.
- **Fix:** Until that succeeds, the volume that has proved the medium stands in for the object.
- **Cost:** None.
- **Test:** `FullStoreWithoutAVolumeIdentityRemovesItsEmptyVolumes`.
