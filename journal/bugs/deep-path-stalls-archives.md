# Archives below a very deep directory stalled their shard

**Found by** a model's independent test of the operator's tools.

**Symptom.** With 4,000 files to archive below 40,000 levels, calls on that shard stalled for 2 to 6 s again and again.

**Cause.** The fix in `restore-exposes-private-content.md` read all ancestors in one request, and walked them for each claim, on the shard's thread.

**Fix.** A request reads 32 levels, and a path with over 256 directories counts as unknown.

**Cost.** Only root has access to such a file after a restore has adopted or updated it.

**Test.** `test_restored_path_restrictions.py::test_path_is_read_only_to_a_limited_depth` shows the limit. The stall needs over a minute of setup.
