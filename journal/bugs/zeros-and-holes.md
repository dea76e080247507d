# A restore turned zeros into holes, and a compaction holes into zeros

**Found by:** models' independent tests of the archive tier and of leads from reading the code.

**How it showed:** `st_blocks` and `SEEK_HOLE` changed. The content was right.

**Cause:** The mover skipped every chunk of zeros. The compactor copied the extents that mark holes in released data.

**Fix:** Only an imported object, which cannot tell the two apart, is restored with holes for its zeros. The compactor treats
those extents as gaps.

**Cost:** Written zeros take their space again after a restore.

**Test:** `test_policy_queues.py`: the last three tests
