# Later lines of a manifest overtake a directory line

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** A line gives a directory mode 2770 and a group, and the next line has a file in a missing subdirectory.
  With the default `--jobs`, 20 of 20 such subdirectories had gid 0 and no setgid bit. With `--jobs 1` all inherited
  both.
- **Cause:** From reading the code: `Importer::ResolveDirectory` publishes the FID to concurrent batches before
  `ImportBatch` has applied the directory line's `SetAttributes`.
- **Fix:** A batch prepares its directory only after the earlier batches that set a directory on its path, and a directory line
  waits for the earlier batches at or below it. Unrelated directories and all files stay concurrent.
- **Test:** `test_implicit_directory_inherits_from_an_earlier_directory_line`.
