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

## The choice was given up

Each fix above added a rule, and each rule had a counterexample: three cases remained after the third. The headers cannot tell who had a name last, because no storage node records a
rename or an unlink. A wrong file under the right name is read by programs without anybody seeing the report, whereas a missing name stops them.

So a name that several adopted files have had now goes to none. All are in `lost+found`, and the report marks them. `NameOwners`, the name times in headers, the last deleted FID in
undelete marks and one pass over the marks are deleted. The file that the backup itself has under a name keeps it: that is the backup's state, and no choice.

**Cost.** A file that was replaced and archived again within one backup interval, as by rsync, needs its owner's choice, also in the cases that the rules had decided correctly.
The way to recover names exactly is a log of changes that is shipped with the backups.
