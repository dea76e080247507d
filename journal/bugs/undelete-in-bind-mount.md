# Undelete in a bind mount exposed private files

**Found by** a model's independent test of the operator's tools.

**Symptom.** Another user listed and undeleted a file that had been deleted while a directory above the bind mount's root was
private.

**Cause.** The walk took the sharing times only from the directory of the ioctl downward, and relied on the command to choose the
highest one.

**Fix.** The mount follows that directory's parents up to the root.

**Cost.** One read of attributes for each such ancestor.

**Test.** `test_command_outcomes.py::test_undelete_in_a_bind_mount_exposes_no_private_file`.
