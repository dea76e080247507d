# A retirement stalled or was refused on a node with a back end

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** On a busy node, `firn volume retire --wait` never ended beside a queued repack. And an imported volume
  with more live bytes than half of the spool could not be retired.
- **Cause:** The retirement's first attempt only started a recall, and the round then repeated the repack's wait for an
  idle drive without end. The space check compared the whole volume with the spool, which each upload empties.
- **Fix:** While a retirement is queued, such a timeout starts a new round. With a back end, only each copy must fit.
- **Cost:** A retirement can wait 10 s for each attempt.
- **Test:** `test_retirement_ends_beside_a_waiting_repack` and
  `test_imported_volume_above_half_of_the_spool_is_retired`.
