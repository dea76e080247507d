# A restore dropped the data that was left of a file

**Found by** a model's reading of the recovery code.

**Symptom.** A file of three chunks was backed up and then truncated to two. The restore reported it as `lost` and removed it, with both chunks that were still stored.

**Cause.** One missing part condemned the whole file, in four places: a file without a copy, a file that fell back on an older copy, a partly released file whose
copy was gone, and a clean file that was released onto copies that were all bad.

| Option | Outcome |
| --- | --- |
| Keep the file under its name, as a rollback does | Not built. A program would take it for the file of the backup until it reached the gap |
| Punch holes for the missing ranges, and move it to `lost+found` | Not built. `firn fsck` would pass, but the policy archives those zeros under the old FID, so a second restore of the backup gives them the original name. A descriptor that stays open reads them too |
| Keep the extents, and move it to `lost+found` (chosen) | The missing ranges give `EIO`, so the file cannot be archived before its owner has replaced or cut them |

**Fix.** Such a file has a `DAMAGED` finding with a `lost_found_path`. Chunk ids contain the FID, so the surviving data keeps the inode, and an older copy moves to a new one. That happens when the
name is recorded, so both findings get it. A repeat of the restore must not attach the copy to the old inode again.

The shard learns of lost chunks in pages of 1,024, and takes every other chunk for stored. So a wholly lost file that spans two pages would count as partly lost. The command reads the layout of the last
file of each page to tell. Reading that of every file would cost two calls for each file that was released after the backup.

**Cost.** `firn fsck` fails until the owners have dealt with these files. A file whose first bytes are inline always has data left. A partly released file keeps its copy, so its older version is no separate file.

**Tests.** `test_partly_lost_files.py`.
