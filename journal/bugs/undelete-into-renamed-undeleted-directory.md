# The rename of an undeleted directory hides its remaining deleted files

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** After `rm -rf run; firn undelete run/first; mv run renamed`, `firn undelete -r renamed` exits with 0 and
  restores nothing. Naming a remaining file under the new path gives `No deleted file has this path`.
- **Cause:** From reading the code: The undeleted directory has a new FID, and the deletion records are keyed by the
  former one. `UndeleteWalk` finds the former FID only through the record of the old name.
- **Fix:** An undeleted directory stores the id of its deletion record in `Attributes.predecessor`, and the walk follows that chain.
  Moving the records to the new FID was not built: they are on all shards, and there can be millions.
- **Cost:** The id, with the old name, in each undeleted directory's attributes, and one listing for each such directory that a walk visits.
  Directories that an earlier version has undeleted have no such id.
- **Tests:** `test_undelete_after_directory_renames.py`.
