# One volume that could not be opened blocked other releases

**Found by:** a model's independent test of the archive tier.

**How it showed:** All files in a release batch with one of its files got exit status 75.

**Cause:** `CheckVolumeSizes` failed the whole confirmation or listing at the first error other than `ENOENT`.

**Fix:** The volume's copies are marked as bad, like those of a missing volume, and rebuilt from the other node.

**Cost:** A passing error, such as a wrong mode of the file, now causes a rebuild.

**Test:** `test_imported_volumes.py::test_volume_that_cannot_be_opened_blocks_no_other_release`
