# A restore gave a name to the older of two adopted files

**Found by** a model's independent test of repeated restores.

**Symptom.** After a second restore of one backup, a revived file's name had its older content, and the newest was in `lost+found`.

**Cause.** Names went to the files in the order of their shards, and then of descending FIDs. A revived file gets its FID from the restore, and so passed
for the newest. Between shards the order meant nothing.

**Fix.** `NameOwners` chooses the owner of each name first: by FID; for a revived file by the generation of its copy; across shards by that generation and the mtime.

**Cost.** One more pass over the findings, and the adopted names in the command's memory. Across shards, a file with a backdated mtime can still go to `lost+found`.

**Open.** A file that was created, deleted and undeleted after the backup loses its name to a later deleted one (`test_undeleted_generation_keeps_its_name`).
Ordering it by the FID of its undelete mark was undone: a user who undeletes an old version, moves it away and renames the new one back then got the
old content. No storage node records renames and unlinks, so the two cases look the same.

**Test.** `test_adopted_name_conflicts.py`
