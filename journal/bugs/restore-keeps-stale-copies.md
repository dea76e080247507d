# A restore left outdated locations and tombstones

**Found by** a model's independent test of backups.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An undeleted file gave `EIO` if its archive nodes had been replaced since the backup | The restore confirmed the copies of deleted files, but dropped their locations. Restores from removed nodes fail | It stores them, as it does for inodes |
| A file whose copy the lost history had purged on one node kept one copy, and could not be released | The tombstone refused the rebuild for 7 days | The restore has a node remove its tombstone if another node has the object |

An inventory could remove such tombstones too, but its page may be older than a purge. A halted shard purges nothing.

**Cost.** One more request to a node that lacks copies, for each 1,024 files.

**Tests.** `test_restored_content.py`: `test_undeleted_file_is_readable_after_the_replacement_of_its_archive_nodes` and
`test_copy_that_only_one_node_had_purged_is_rebuilt`.
