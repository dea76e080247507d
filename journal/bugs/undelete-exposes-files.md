# Undelete put private files into another user's directory, and a refused one left directories

**Found by** a model's independent test of permissions.

**Symptom.** Alice's `tmp` (0700) was removed and Bob created his own `tmp`. `firn undelete -r` then put her files, which had
mode 0644, into his directory. Bob could also prepare that himself: his refused undelete of a file in an earlier, public `tmp`
left that directory behind. An undelete above a quota left its directories too.

**Cause.** The destination was any directory of that name. Directories were created one by one, before anything had checked
whether the next creation would be allowed.

**Fix.** `UndeleteWriter::PrepareDirectory` is the one way to a destination. `CheckProtection` compares each directory of the
present path with the one of the old path, before and after the creation, since another user can win the race for a name.
`CheckCreation` checks write permission along the missing directories, and has the file's shard check the quotas for them and
the file together.

The first version charged an outdated file its size at the deletion instead of the archived one; the listing now has both.

**Options not taken.** Removing the directories after a refusal leaves a newer generation that hides the wanted one, and the
caller may not be allowed to remove them. One transaction for a whole path would span up to all shards.

**Cost.** One more request when directories are missing. Two different groups or ACLs count as less private even if they have
the same members. A quota that fills between the check and the creation, or an outage, can still leave empty directories.

**Tests.** `test_undelete_permissions.py`.
