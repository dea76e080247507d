# A piped import dropped a directory's line before a bad line

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** If the first file of a directory had a missing volume, the line of the directory before it was not
  applied.
- **Cause:** The two lines shared a batch, which was dropped once it had no file left.
- **Fix:** A batch with a directory line is sent too.
- **Cost:** None.
- **Test:** `test_piped_import_applies_a_directory_line_before_a_bad_line`.
