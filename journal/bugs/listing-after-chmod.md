# An open directory gave `EACCES` after a `chmod`

**Found by** a model's comparison of permissions with ext4.

**Cause.** The shard checks read permission for each page, while POSIX checks it at the open alone.

**Fix.** `DirectoryStream`, whose open has been checked, repeats a denied page as the superuser and asks for the names only. It
costs one more request for each page of such a directory.

**Test.** `test_open_directory_is_listed_after_it_has_become_unreadable` in `test_open_inodes.py`.
