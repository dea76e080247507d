# A restore adopted a file under the name of a removed hard link

**Found by** a model's independent test of operator procedures.

**How it showed.** After `ln file link; rm link` and an archive by the policy, a restore created `link` and no `file`.

**Cause.** A link replaced the inode's name hint, and an unlink left it.

**Fix.** The inode keeps up to four hints that links have replaced, and takes the latest of them when the hinted name is
removed.

**Cost.** Those hints, until the file is released.

**Test.** `test_operator_procedures.py::test_adopted_file_keeps_its_name_after_removal_of_newest_link`
