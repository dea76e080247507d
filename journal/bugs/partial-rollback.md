# A rollback of only some shards left wrong link counts and dangling names

**Found by** a model's independent test of the operator's tools.

**Symptom.** A file that was renamed across shards has two names and a link count of 1, so removing either deletes it. Calls on a name whose inode is gone give `EAGAIN` after 10 s.

**Cause.** `firn accept-history` reconciles content with the storage nodes, but not names with the other shards.

| Option | Outcome |
| --- | --- |
| Repair with transactions after the shards serve | Not built. Until the repair reaches a file, the removal of either name still deletes it |
| Repair while only the rolled-back shards are halted | Not built. The names of an inode on a serving shard change during the scan, and intents with a halted coordinator stay open |
| Halt all shards (chosen) | The namespace stands still, and the commands of a restore apply |

**Fix.** Every shard joins the rollback. `FinishTransactions` ends the open intents by the coordinator's rules; left open, an intent whose decision the other shard has
forgotten would be aborted after the repair. `RepairNames` finds the disagreeing FIDs with the hash sums of `firn fsck`, and changes only link counts, parents and names that
cannot stay. It removes no inode. Two names of a file both stay. A cycle of directories balances all sums, so it needs its own search.

**Cost.** No shard serves during `firn accept-history`. It scans all inodes and names once, and twice more if any disagree, and verifies the content of the healthy shards too.
The command keeps about 40 bytes for each directory.

**Considered, not built.** A removal could keep the link count if `Inode.parents` lacks its directory. But the rollback returns that list to the directory of the revived name,
so that removal would still delete the file. For files of earlier versions the list is also only a hint.

**Tests.** `test_partial_rollback.py`, and `RollbackUnderRenamesTest` in the simulator. Without `FinishTransactions`, its three cases with all shards rolled back fail.

## A revived name exposed private content

A file was moved from a public directory into a private one on another shard, and rewritten there. The rollback revived the public name, the repair kept it as a hard link, and every user could read the new content.
Nothing tells which name is the later one, so a relinked file now requires the path restrictions of all its names, which `ResolveFindings` enforces as after a restore. The cost is that a relinked file with
genuine links in differently protected directories becomes private too.

That left two cases of the same kind. If both directories are on the rolled-back shard and the inode is not, the link count agrees. And a moved directory got no
restrictions at all, although files below it on other shards kept their later content. The sums now cover `Inode.parents` too, and one rule applies to files and directories:
the result needs the restrictions of every directory that has a name for the inode or that the inode records. All paths are read before the first repair, which would change them.

| Option | Outcome |
| --- | --- |
| Make every moved inode private | Not built. It would also cover a lost `chmod` of the target, but not the other files there, and it closes public trees |
| Compare the inode's ctime with the time of the rollback | Not built. It rests on the clocks of two shards |
| Compare the recorded directories. Chosen | A list that is only incomplete, as in files of 0.2.0, costs two more scans and changes nothing |

## A lost `chmod` or move of a directory exposed what other shards kept

**Found by** a model's reading of this entry, which called the case impossible: the surviving shards are byte for byte those of a history without that call.
That is so, but the storage nodes are not. They witness the position, and it can say more than a count.

| Option | Outcome |
| --- | --- |
| Close all content that has changed below any directory of the shard | Not built. It rests on the clocks of two shards, and closes all recent work after any rollback |
| Send each directory's new permissions to the witnesses | Not built. A position would have no bound, and a move depends on a path that the shard does not know |
| The position counts the changes that may close a directory, and lists the last 32 directories. Chosen | The difference of the counts tells exactly how many were lost |

**Fix.** `firn accept-history` takes the bits for the group and for others from each listed directory, and gives one to root that was moved or has changed its owner. If more changes were lost than any witness lists,
it closes the root directory instead of guessing. The report names each as `closed`.

**Cost.** Up to 256 bytes in the shard's header. A directory that was only moved between public parents is closed too. It covers the changes from feature level 10 on.

An independent model-written test of this fix found three changes that its first version missed: a `chown` of a public directory before its `chmod`, a move that shuts out the
owner, and the removal of only the read bits.

**What remains.** A change without a witness, and a shard that has served on the old disks and closed directories of its own before it halted, which hides as many of the lost changes.

**Tests.** `test_directory_whose_restriction_is_rolled_back_is_closed` and `test_root_is_closed_if_no_witness_names_all_restricted_directories`.
