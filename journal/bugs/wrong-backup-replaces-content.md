# A change under the wrong backup replaced the content of the right one

**Found by** a model's independent test of the operator's tools.

**Symptom.** After the restore of an earlier backup, a file was appended to and archived. The restore of the right backup gave the file that copy, reported
`updated`, and dropped what only the right backup had.

**Cause.** Versions order contents in time, but do not tell whether the later one descends from the earlier. The same comparison dropped a copy that the right
history had made after its backup.

| Option | Outcome |
| --- | --- |
| Keep both for each copy of a later generation | Not built. A second restore of the same backup would move the newest content to `lost+found` |
| Move the backup's content to a new inode | Not possible: chunk ids contain the FID |
| Record in the header which backup began the generation (chosen) | |

**Fix.** `CopyDescriptor.backup_id`. Content that a later generation has written, which began from another backup or a rollback, is adopted as a file of its own.
The backup's file keeps its names and its own history's newest content. Headers and log entries without the field keep the old rule.

**Cost.** 10 bytes in each header. Such a copy goes to `lost+found` even if the file was equal in both backups, or the rollback was to a later state than the backup.

**Tests.** `test_restored_generations.py`: `test_content_of_the_right_backup_survives_an_append_under_the_wrong_one` and `test_copy_from_the_wrong_backup_becomes_a_separate_file`

## When the backup's content is gone

The separate file also appeared when the backup's own content had been purged. The old inode was then reported as `lost`, and its other links and extended attributes went with it,
although only one content was left. Copies are adopted before the contents are verified, so the adoption could not know.

A diverged copy that is its file's only candidate now waits in the command until after the verification, and replaces the content of a `lost` inode. Deferring all diverged copies
would be wrong: a later object of the backup's own history makes them look outdated, so a repeat of the restore would skip them. With several candidates all stay separate files.
The cost is a second pass over the objects of such a shard. The test is `test_file_with_purged_content_keeps_its_links_in_a_restore`.
