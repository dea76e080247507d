# After a restore, retained chunks filled the data disks

**Found by** a model's independent test of backups.

**Symptom.** For `purge_delay` after a restore, deleting or releasing an earlier file frees no disk space. The policy did not count those bytes, so
writers got `ENOSPC` for the rest of that time, although releasing later files would have made space.

**Fix.** Retained chunks count toward the watermarks. Counting them alone would release every earlier file without freeing a byte, so the policy passes
over files whose chunks precede the generation, unless the usage itself is above the high watermark.

**The rest.** Later files share the space that was free at the restore, and a file that is larger than that fails.

| Option | Why not |
| --- | --- |
| Delete the chunks that a release removes | The backup may be the wrong one. In the right one the file can have those chunks and later appends, and would be lost. That is the bug of `removals-bypass-quarantine.md` |
| Delete retained chunks only when a disk is full | The same loss, and any user could cause it |
| Delete them, and let a second recovery take their bytes from the archive copy | Sound, but not built. Data nodes would have to record the version of each released chunk, and both kinds of recovery would have to make partly released files from that |

Only the operator knows whether the backup was the right one, so `firn backup confirm` ends the retention. It is logged in each shard and travels in the history position, so a
node that is down or starts empty learns it too; a request to each node would have missed those. Only the chunks and copies that a record has removed are deleted then. Those of lost changes
keep their quarantine, because no record names them.

**Cost.** During the retention, a scan reads the layout of each candidate.

**Tests.** `test_restore_without_records.py`: `test_policy_releases_later_files_while_the_disks_retain_earlier_ones`, and
`test_release_after_a_confirmed_restore_makes_space_for_a_writer`.
