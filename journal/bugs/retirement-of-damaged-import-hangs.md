# The retirement of a damaged import neither ended nor failed

- **Found by:** an independent model-written attempt to break the fixes of the archive, before their release.
- **Shown by:** `firn volume retire --wait` hung on an imported volume with one damaged file, for which 0.4.0 exits with
  1.
- **Cause:** The node asked for a second copy each second. Each attempt scheduled a repair of the bad copy, and a
  retirement does not report a copy whose repair is pending.
- **Fix:** It asks for no second copy of a bad one.
- **Cost:** None.
- **Test:** `RetirementOfADamagedCopyFails`.
