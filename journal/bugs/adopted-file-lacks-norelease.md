# An adopted file lacked its directory's `norelease`

**Found by** a model's independent test of backups.

**Symptom.** After a restore, the policy could release a file that had inherited `norelease` at its creation.

**Cause.** A header has no flags, and the restore gave the file none.

**Fix.** The file inherits that flag from the directory in which it gets its name. It still comes back released.

**Cost.** None.

**Test.** `test_adopted_names.py::test_adopted_file_inherits_norelease_from_its_directory`
