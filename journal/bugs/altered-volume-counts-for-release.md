# A volume that a recall had found altered still counted for releases

- **Found by:** an independent model-written test of suspected losses.
- **Shown by:** A recall saw a wrong checksum and logged nothing. A file with a damaged copy in that volume was
  released, and the loss of the other store gave `EIO`.
- **Cause:** The recall only made the volume due for the scrubber's next pass.
- **Fix:** The node logs it, confirms none of its copies, and reads them all within seconds, while the volume is still
  on its disk.
- **Cost:** Releases of the intact files in such a volume give `EAGAIN` until then.
- **Test:** `CopyInAnAlteredVolumeIsNotConfirmedUntilItIsRebuilt`.
