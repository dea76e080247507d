# The access ACL of a removed directory read as absent

**Found by** a model's independent test of the fixes of names: `ENODATA` in 2% of the calls while another mount kept replacing a directory.

**Cause.** The kernel's permission check of a removed working directory sends the same request as `getxattr`, and must not fail. The mount answered both with
"no ACL", so the check also ignored the ACL.

**Fix.** The mount keeps the last access ACL with the last status of a directory or special file, and answers from it. It need not tell the two requests apart.

**Cost.** 32 bytes, and the ACL, for each directory that the kernel knows.

**Tests.** `test_removed_directory_does_not_deny_its_access_acl` and `test_replaced_directory_always_has_its_acl`.
