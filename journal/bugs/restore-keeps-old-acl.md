# A restore gave new content the old ACL

**Found by** a model's independent test of the operator's tools.

**How it showed.** A user who was removed from a file's ACL after the backup could read the content that was written since.

**Cause.** A copy's header only said whether the file had an ACL, and the restore took the backup's for it.

**Fix.** The header has the ACL's hash. The backup's ACL stays only if it matches; otherwise only the owner has access.

**Cost.** Ten bytes in each header. An updated file that has an ACL and a header without the hash becomes owner-only. A
header of 0.1.0 does not say whether there was an ACL, and looks like one of 0.2.0. So without a backup, a file that is adopted from either into the root directory becomes owner-only
too; all others are in the private `lost+found`.

**Test.** `test_restore_sequences.py::test_updated_file_keeps_the_acl_of_the_backup_only_if_its_content_had_that_acl`, and
`test_restore_without_records.py::test_root_file_whose_header_cannot_tell_of_an_acl_is_adopted_for_its_owner_only`
