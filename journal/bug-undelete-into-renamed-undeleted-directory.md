# The rename of an undeleted directory hides its remaining deleted files

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** After `rm -rf run; firn undelete run/first; mv run renamed`, `firn undelete -r renamed` exits with 0 and
  restores nothing. Naming a remaining file under the new path gives `No deleted file has this path`.
- **Cause:** From reading the code: The undeleted directory has a new FID, and the deletion records are keyed by the
  former one. `UndeleteWalk` finds the former FID only through the record of the old name.
- **Fix:** no fix was tried.
- **Test:** `test_remaining_files_return_into_a_renamed_undeleted_directory`, which is expected to fail.
