# A read between two restores reverted an imported file

**Found by** a model's independent test of backups.

**How it showed.** The restore of the wrong backup gave an imported file back as an `older_version`. After a read of it, the restore of the right
backup replaced its intact content by the imported one.

**Cause.** The fallback got a new `data_version`, above all of the earlier generation. The first read of an import archives it again, so a
header had old content under the highest version.

**Fix.** The fallback keeps the version of its copy. The generation in the high bits still makes mounts drop their caches.

**Cost.** None.

**Test.** `test_restored_content.py::test_read_after_the_restore_of_the_wrong_backup_does_not_revert_an_imported_file`
