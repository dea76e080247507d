# A rollback of only some shards leaves wrong link counts and dangling names

**Found by** a model's independent test of the operator's tools. Open; no fix was attempted.

**Symptom.** A file that was renamed across shards has two names and a link count of 1, so removing either deletes it. Calls on a name whose inode is gone give `EAGAIN` after 10 s.

**Cause.** `firn accept-history` reconciles content with the storage nodes, but not names with the other shards.

**What a fix needs.** The commands that change names and link counts in a recovery apply only to halted shards, and have no transactions or revocations. The other shards serve meanwhile,
so they need either a new repair transaction or a halt of all shards.

**Considered, not built.** A removal could keep the link count if `Inode.parents` lacks its directory. But the rollback returns that list to the directory of the revived name,
so that removal would still delete the file. For files of earlier versions the list is also only a hint.

**Test.** `test_partial_rollback.py`, as expected failures.
