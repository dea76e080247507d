# A restore gave a name to the older of two adopted files

**Found by** a model's independent test of repeated restores.

**Symptom.** After a second restore of one backup, a revived file's name had its older content, and the newest was in `lost+found`.

**Cause.** Names went to the files in the order of their shards, and then of descending FIDs. A revived file gets its FID from the restore, and so passed
for the newest. Between shards the order meant nothing.

**Failed attempts.** The order of FIDs, and of mtimes across shards, put a file in `lost+found` that was written first and later renamed over the name.
Ordering an undeleted file by the FID of its mark gave the old content to a user who undeletes an old version, moves it away and renames the new one back.

**Fix.** `NameOwners` chooses the owner of each name first. A header has the name at the time of its archive, so the later archive wins: by action id on one shard,
and across shards by generation and `CopyDescriptor.name_time`. Headers without that field keep the order of FIDs and mtimes.
An undelete mark names the archived file that was last deleted under its name, and the undeleted file takes the name only from that one.

**Cost.** One more pass over the findings and the marks, the adopted names in the command's memory, and 10 bytes in each header.

**What remains.** In these cases the wrong file has the name, and the report shows the other in `lost+found`: the leaders' wall clocks differ by more than the time between
two archives; the undeleted file and the later deleted one are on different shards; a file is renamed after its archive. No storage node records renames and unlinks.

**Tests.** `test_adopted_name_conflicts.py`, `test_restored_generations.py::test_undeleted_generation_keeps_its_name`
