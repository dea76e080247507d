# A cached file vouched for its object, and an unread volume counted as a loss

- **Found by:** independent model-written tests of the connectors and the operator's tools, by reading. Both were then
  reproduced in unit tests.
- **Shown by:** A volume that stayed cached beyond `scrub_interval` counted as verified for another interval without a
  download. A node with an unread volume denied a copy that a repack had moved there, so `accept-history` could report
  the file as lost.
- **Cause:** The scrubber recorded the time of its read of the cached file. And only the volume of the shard's location
  was checked for a failed scan.
- **Fix:** Only a download renews the verification time. While any volume is unread, a node denies only purged copies.
- **Cost:** A read of a lost file waits instead of giving `EIO` while one of its nodes has an unread volume.
- **Test:** `ScrubOfACachedFileDoesNotVouchForTheObject` and `CopyThatHasMovedToAnUnreadVolumeIsNotLost`.
