# Two mounts both claimed one file by renaming it

**Found by** a model's independent test of the core: 6 of 150 races of four mounts, and each time if the loser's mount stalled for 120 ms.

**How it showed.** Both renames returned 0, or the loser of a `RENAME_NOREPLACE` race got `EEXIST` or, for a directory, `ESTALE`.

**Cause.** `LookupGuard` compared a target with the thread's previous lookup. A source from the kernel's cache has no lookup, so the kernel saw one
inode under both names and decided by itself. For a directory, the guard asked for a retry when the kernel had already used its only one.

**Fix.** The mount remembers the last cached name of each inode. If a lookup finds the inode under another name, and the caller is renaming the
former one, that counts as its previous lookup. An existing target directory for which the kernel has no dentry is reported as absent, so the shards decide.

That missed a source that is removed while a new inode takes the target's name: `RENAME_NOREPLACE` gave `EEXIST`. So the mount also keeps the cached names
that were revoked, and inspects the callers of lookups for 100 ms after such a revocation.

**Limits.** If the source's lease expires while the mount is paused, no revocation comes, and that `EEXIST` remains.

**Cost.** Up to 16,384 names in memory, and an inspection of the caller at a lookup of an inode that has moved in the last 30 s. Not measured.

**Tests.** `test_name_claims.py`.
