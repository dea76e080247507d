# A restore lost imports whose volumes had been retired

**Found by** a model's independent test of the operator's tools.

**How it showed.** A file was imported after the backup, and its volumes were retired and removed. The restore counted it as `not_imported`, and the
manifest could not be imported again, although two copies were on Firn's own volumes.

**Cause.** An imported copy has no header, so its new copies got empty ones, and the restore adopted no import.

**Fix.** Before it copies an imported object, the archive node asks the shard for a header. The shard finds the name by a scan of the file's
directory, for at most 2 s a batch; without a name the file is adopted into `lost+found`. The restore adopts each import with a copy on an own volume.
One with an empty header, from 0.2.0, becomes a file of root with mode 0400.

**Cost.** The repair or retirement of imported copies needs their shard, and scans each directory once for each batch. Not measured.

**Test.** `test_restore_of_imports.py`
