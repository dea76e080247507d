# A second repack removed a stored volume whose copies were only spooled

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** While `put` failed, a stored volume was repacked, and then its spooled target. The back end was left
  without a volume.
- **Cause:** The removal waited for the volumes that were spooled when the source became empty. By reading, a lost
  catalog had the same effect, because it forgot the repack.
- **Fix:** Each move out of a spooled volume renews that set. A recovery that finds a copy in both a stored and a
  spooled volume queues the repack again.
- **Cost:** A repacked volume can stay longer.
- **Test:** `StoredVolumeStaysWhileItsCopiesMoveBetweenSpooledOnes` and
  `StoredVolumeStaysIfTheCatalogIsLostBeforeTheUploadOfItsCopies`.
