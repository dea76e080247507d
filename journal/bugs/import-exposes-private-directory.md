# An import created a private directory with mode 0755

**Found by** a model's reading, and reproduced with a slow log.

**Cause.** A directory's line made two changes: a `mkdir` with the default mode, and one of the owner and the mode. An interruption between them left the first. If the second failed, later lines could already add files.

**Fix.** The `mkdir` has the line's mode. Until the second change the directory belongs to root. A line that follows the directory's content still finds it at 0755, as the manual says.

**Cost.** None.

**Test.** `test_private_directory_never_has_a_wider_mode`.
