# A rename within a project failed with `EDQUOT`

**Found by** a model's independent test of permissions.

**Symptom.** Just after a tree had moved into a project and taken it above its limit, about a tenth of the renames inside one
of its directories failed.

**Cause.** A rename moves an inode that the propagation has not reached into its directory's project, and checked the quota
for that. The inode's shard does not know the project of the source directory.

**Fix.** The shard only records that the limit would be exceeded, and `GetFinalError`, which has all votes, refuses the rename
if the two directories are in different projects. It costs nothing. A rename out of a subdirectory that the propagation has not
reached still counts as one into the project.

**Test.** `test_rename_in_a_tree_that_joins_a_full_project_succeeds` in `test_project_links.py`.
