# Undelete, quotas, repacking and backups in combination

The four features were written in parallel, so their combinations were the likeliest place for lost data. They were tried
from a shell, by the manual alone, on the default `firn cluster up`. Each trial compared SHA-1 sums of all files and ran
`firn fsck`. A *disaster* is `cluster down`, removing the metadata directories, a failing `cluster up` and `backup restore`.

## Faults

### A copy's header had an outdated name

A file that was written in one directory, moved to another and then archived by the policy came back from a disaster under
its first name. The manual promises the name at the time of the archive, and writing under a temporary name is common.
Every earlier test had archived by `firn hsm archive PATH`, which sends the name with the request. The name that the policy
uses, `TieringState.name_hint`, missed three changes:

| Change | Cause | Fix |
| --- | --- | --- |
| A rename or link into a directory of another shard | The inode's shard gets only the `ChangeLinks` step, which had no name | The step carries `added_name`, only in that case, so other log entries do not grow |
| A rename before the first commit | The file has no tiering state yet, and the writer sent the name that it had opened | The client records the new name, and reads the hint at each commit |
| A rename while the archive is queued | The claim took the name from the request | It takes the hint |

Rejected without measuring: looking the name up when the archive starts. `Inode.parents` gives the directory, but the name
needs a scan of it, which for the files of one directory is quadratic.

By the code, a header's name can still be outdated or absent in three cases: the newest of several hard links is removed
before the archive; another mount renames the file before its first commit; or a program opens an unchanged file through a
dentry that a listing has just cached. Without a name the file is adopted under its FID. Its content is not affected.

### An erased volume was listed again

After `volume repack --wait` and a restart, `volume list` showed the erased volumes until the next reclamation, because the
removal of their records was not synced. It is now.

## Trials without a fault

| Trial | Result |
| --- | --- |
| `rm -rf` and `undelete -r` of a tree with hard links, symbolic links and names with newlines or invalid UTF-8; through `..`, a symbolic link and two mounts at once; killed and repeated | Equal content, modes, owners and link counts; after the kills, equal mtimes too |
| `rm -rf` right after a queued archive | The files without a copy are named |
| Undelete at a quota, and usage after an undelete or a disaster | `EDQUOT`; `fsck` agrees with the counters |
| A purge of 90%, a repack, a retire, an undelete, and a disaster with the backup from before | The 10 remaining files are intact, and the 90 purged ones are reported as `lost` |
| Files undeleted twice, backed up, then changed, archived, purged and repacked before a disaster | Each has its newest archived content |
| Undeleted files, a sparse file and a name of 255 bytes, from the volumes alone | Equal content and owners |
| Three disasters in a row: the backup, that backup again although a newer one exists, and no backup | Equal content each time |
| A restore that is killed repeatedly, with a restart of the cluster in between | Equal content of 1,400 files |
| A disaster under running mounts with open files | Both mounts show the backup's names and attributes at once |
| A damaged page, a directory without a manifest, an absent directory, a cluster that has its metadata | Refused |

## An undelete after the backup

A file that was deleted before the backup and undeleted after it is deleted again by a restore. The report did not mention
it, so its owner could miss the purge. An undelete changes nothing on a storage node, so the restore cannot tell that file
from one that stayed deleted.

| Option | Verdict |
| --- | --- |
| Name every deleted file in the report | That is a week of deletions, among which the `lost` lines would be missed, and `firn undelete -r --list` already prints it |
| Count them, and name the commands | Chosen. The restore already asks the archive nodes about each such copy, so the count costs no request |
| Have an undelete leave a mark in the archive nodes' catalogs | Not built. It alone would name exactly these files, but an undelete would then depend on the archive nodes |

The purge was never early. Purge records, deletion records and detached objects all expire by one clock, which stands still
while a shard is halted and then waits for a whole `purge_delay`. No test had checked that; one does now.
