# The copies of an emptied file were never purged

**Found by** a model's independent test of the core.

**Cause.** Only an unlink or the next archive supersedes an object, and the policy archived only files with data.

**Fix.** It also archives a dirty file that has an object. Files that were emptied earlier need one `firn hsm archive`.

**Cost.** One archive of an empty file.

**Test.** `test_copies_of_the_earlier_content_are_purged`.
