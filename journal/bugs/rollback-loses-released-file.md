# A rollback lost a file that was only released

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** A file that was archived and released after a snapshot gave `EIO` once the snapshot was accepted, and its
copies were deleted after `purge_delay`.

**Cause.** `accept-history` only cleared the conflict, and never compared files with the storage nodes.

**Fix.** It now runs the reconciliation of a restore on the shard's own metadata. It verifies first, and adopts a copy only
for a file whose content is gone, so that every other file is as in the accepted metadata. Adopting new files too, as a
restore does, was rejected: whoever restores a snapshot on purpose does not want them.

**Cost.** The command scans all inodes and catalogs, so it takes about as long as the same steps of a restore. Not measured.

**Test.** `test_rollback_reconciliation.py::test_files_whose_chunks_are_gone_get_their_archive_copies_or_are_reported`
