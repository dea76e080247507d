# Open: A line without a checksum or a record is a conflict once its file is archived again

- **Found by:** an independent model-written attempt to break the records of imported lines.
- **Shown by:** A file without a checksum was imported at level 9 and read. After `firn upgrade finalize` its line was a
  conflict and got no record, so a later import brought the removed file back. The same conflict follows a recovery that
  has adopted such a file.
- **Cause:** The archive after the first restore replaces the imported locations. Nothing then tells the line from a
  corrected one.
- **Options:** Recording the line would make a corrected line count as imported, and keep it from being imported after
  the file's removal. See [the design](../repeated-imports.md). Nothing was built.
- **Test:** `test_earlier_import_without_a_checksum_gets_its_record`, an expected failure.
