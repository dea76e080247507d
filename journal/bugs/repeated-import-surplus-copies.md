# A repeated import catalogued the copies of an undeleted file twice

**Found by** a model's independent test.

**Symptom.** The volume listed two copies for one file, and `firn fsck` failed until the next inventory comparison.

**Cause.** The importer also registers the copies of files that exist, in case an earlier run was interrupted. It derived the object
id from the FID, but an undeleted file has a new FID and its former object.

**Fix.** For a batch with existing names, the importer asks the shard which ids it references, and registers only those. That also
covers a file that was archived again.

**Cost.** One `CheckObjects` request for each such batch of up to 512 files. A first import makes none.

**Test.** `test_undelete_of_links_and_imports.py::test_repeated_import_catalogues_no_further_copy`
