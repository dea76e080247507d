# An imported file is released with both copies in one failure domain

- **Finder:** a model's independent test of the operator's tools.
- **Symptom:** An import with a checksum accepts two nodes of one failure domain although the cluster has others. After
  a restore, `firn hsm archive` does nothing and `firn hsm release` succeeds, so the loss of that domain would lose the
  file. `firn fsck` reports nothing.
- **Cause:** From reading the code: The importer requires only two different nodes, and `NeedsOwnCopies` considers only
  the number of locations and the checksum.
- **Fix:** The importer sets `shares_domain` if the cluster has another domain, and the first restore then queues an archive, as for
  one location. Refusing such a line would cost the file its second copy. Such a stub is stored as a full inode.
- **Test:** `test_imported_file_is_released_with_copies_in_two_domains`.
