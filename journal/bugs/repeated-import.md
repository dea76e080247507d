# A corrected manifest counted as imported, and a repeated one undid changes

- **Found by:** an independent model-written test of the back ends. The manual had a warning for the second part.
- **Shown by:** A line with a corrected offset and no checksum was "already imported", and reads returned the wrong
  bytes. A repeated import brought back removed and renamed files, and reset the owners and modes of directories.
- **Cause:** Only the size and mtime were compared, and nothing but the path itself showed that a line had been
  imported.
- **Fix:** The command compares the locations, owner and mode, and the cluster records each line. See [the
  design](../repeated-imports.md).
- **Cost:** One record for each line, from feature level 10. Without its record, a line is a conflict if a user has
  changed its owner or mode, or if it has no checksum and its file was archived again.
- **Test:** `test_repeated_imports.py`.
