# `undelete --list` omitted the files of an earlier directory

**Found by** a model's independent test of the operator's commands.

**Cause.** A listing chose its directories as an undelete does, which wants only the newest of a name.

**Fix.** It descends into each of them that the caller may read. The first version reported the others, so that the command failed; see
`test_listing_skips_an_earlier_private_directory`.

**Cost.** It reads their records.

**Test.** `test_listing_has_the_files_of_each_deleted_directory`.
