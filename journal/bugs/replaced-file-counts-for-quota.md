# A `rename` into a project counted the file that it replaces

**Found by** a model's independent test of the core: `EDQUOT`, although the usage would not have grown.

**Cause.** The moved inode's shard checks the limit, and the replaced inode can be on another.

**Fix.** One shard reports the excess, the other what the removal frees, and the decision compares them. A file with another name frees nothing. While such a rename is prepared,
others count its whole size.

**Cost.** Four fields, and command version 103.

**Tests.** `test_rename_into_a_project_replaces_a_file_of_the_same_size` and `test_replacement_on_another_shard_keeps_the_limit`.
