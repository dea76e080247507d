# Eight unreadable volumes stopped all background recalls

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** With 8 of 20 volumes unreadable, none of the others got a second copy. Drains, repacks and scrubbing
  stopped too.
- **Cause:** The failing recalls were renewed without end, and kept all 8 slots for background recalls.
- **Fix:** A recall that has failed while the back end works no longer counts toward that limit.
- **Cost:** More than 8 background downloads can run when such volumes return.
- **Test:** `UnreadableVolumesDoNotStopOtherBackgroundRecalls`.
