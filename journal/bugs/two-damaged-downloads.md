# Two damaged downloads made an intact copy bad

- **Found by:** the simulator, with `--backend --seed 6030773`.
- **Shown by:** Two downloads of a volume returned zeros, and the node marked its intact copy as bad.
- **Cause:** Two equal downloads counted if the identity object then downloaded correctly, but the fault could end just
  before that check.
- **Fix:** The identity object is downloaded before and after the second download, from the volumes' medium. So no
  single fault can pass. And a later download that matches the upload has the bad copies of its volume read again, which
  clears their marks.
- **Cost:** Two small downloads from tape for each recall of an altered volume.
- **Test:** `FaultThatEndsAfterTwoDownloadsMakesNoCopyBad` and `IntactDownloadClearsTheMarkOfABadCopy`.
