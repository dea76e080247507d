# An import stopped at a conflict or a quota, or missed a conflict

**Found by:** models' independent tests of permissions and of leads from reading the code.

**How it showed:** A line below a regular file, or a project's limit on files, stopped the whole import. A file that had been
overwritten counted as already imported.

**Cause:** The importer took every error of a directory for fatal, and created directories with the ordinary checks of quotas. The
shard compared only the archive object, which a write leaves in place.

**Fix:** Lines below something that is not a directory are conflicts. Root's requests can carry `ignores_quotas`, which the
importer sets. A file counts as imported only while it is clean.

**Cost:** None.

**Test:** `test_imported_volumes.py`: the tests whose names begin with `test_import_goes_on` and `test_modified_file`
