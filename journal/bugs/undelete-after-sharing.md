# Sharing a directory exposed the files that had been deleted from it

**Found by** a model's independent test of the fixes to undelete.

**Symptom.** Alice deleted a file of mode 0644 below her private home, and then moved its directory to a project or opened her home to
the group. A member, who could never read the file, undeleted and read it.

**Cause.** A record keeps the file's permissions, but the directories of its path were judged as they are now.

**Fix.** A directory has a `sharing_time`: its last move to another parent, or the last change of mode, owner, group or ACL that may admit
more users. `DeletedEntryReader` shows an entry that is older than that time of any directory on its path only to its owner and root.
Storing the path's permissions in each record would make every unlink read directories on other shards.

**Cost.** After a move or such a change, colleagues no longer see each other's earlier deletions, even if they could have read them.
Changes from before the upgrade have no time.

**Test.** `test_sharing_a_directory_exposes_no_file_deleted_before` in `test_undelete_boundaries.py`.
