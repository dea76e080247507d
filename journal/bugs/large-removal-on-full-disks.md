# Open: a large removal on nearly full metadata disks cannot be undeleted

- **Found by:** an independent model-written review of the documented limits.
- **Shown by:** With under half of the reserve free, `firn rm -r` removed 17,000 imported files of one directory. `firn undelete -r` returned none.
- **Cause:** A shard then records 16,384 removals of each user, and leaves a gap for the rest. The gap also makes the recorded files of its directory need `--fid`.
- **Attempts:** Recording all filled the disks, and refusing the removals broke the promise that `unlink` works; see [the earlier attempts](deletions-fill-metadata-disks.md) and [the budget](../deletion-queues.md#nearly-full-disks).
- **Proposed fix:** Set aside a record's space when a file is archived, which lowers the number of files that a disk holds.
- **Test:** `test_large_tree_that_is_deleted_on_full_disks_is_undeleted`.
