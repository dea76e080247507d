# Later lines of a manifest overtake a directory line

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** A line gives a directory mode 2770 and a group, and the next line has a file in a missing subdirectory.
  With the default `--jobs`, 20 of 20 such subdirectories had gid 0 and no setgid bit. With `--jobs 1` all inherited
  both.
- **Cause:** From reading the code: `Importer::ResolveDirectory` publishes the FID to concurrent batches before
  `ImportBatch` has applied the directory line's `SetAttributes`.
- **Fix:** no fix was tried.
- **Test:** `test_implicit_directory_inherits_from_an_earlier_directory_line`, which is expected to fail.
