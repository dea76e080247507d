# A restore exposed content that a private directory had protected

**Found by** a model's independent test of backups.

**Symptom.** After the backup a file was moved to a private directory, or its directory was made private. It then got new content with mode 0644, and was
archived. A restore put that content below the directories of the backup, where everyone could read it.

**Cause.** A copy's header described the file's own permissions, and nothing of its path.

**Fix.** When the coordinator grants an archive, it reads the file's ancestors from their shards. The header gets a hash of the owner, the group, the ACL and the
read and search bits of each one that is not open to all. A restore computes the same for every name of an adopted or updated file, and makes the file
owner-only unless each path has all of the header's hashes. A directory whose move is undecided counts under both parents. The mover only copies the
hashes from its claim.

Making all such files owner-only was rejected, because a group would lose access to everything since the backup. One hash of the whole path would do
that after any move between public directories.

**Cost.** A round of requests for each change of shard along the paths, for each batch of archives, and 2 s while such a shard is down. Those copies, and the ones
of 0.2.0, come back owner-only. So do the files below a directory whose restriction has changed in any way since the backup, unless it was lifted. Up to 260 bytes
in a header.

**Tests.** `test_restored_privacy.py`. `restored-path-restrictions.md` has the gaps of this fix.
