# A reused volume number returned the old tape's bytes

**Found by:** a model's independent test of the archive tier.

**How it showed:** After `imported/1` was retired and replaced by another tape, files without a checksum read the old tape's
bytes, which were then archived as their content.

**Cause:** `NumberedFiles` kept descriptors by number, and nothing closed that of an imported volume. The import's check opened
the file by name.

**Fix:** An imported volume is opened for each read. A repaired volume is then used at once, and a removed one frees its space.

**Rejected and left:** Closing the descriptor at each mount would leave a window as long as a drive's lease.

**Cost:** One `open` for each read of an imported volume. Not measured.

**Test:** `test_imported_volumes.py::test_reused_volume_number_reads_the_new_volume`
