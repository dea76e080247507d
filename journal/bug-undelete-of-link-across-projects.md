# The undelete of a hard link gave `EXDEV`

**Found by** a model's independent test of the operator's commands.

**Cause.** It had the check of `link`, which requires another name of the file in the target's project.

**Fix.** A name outside of all projects comes back without that, because the file stays in its project.

**Left.** A file's only name in a project is still refused. The file would join that project in the background, without a check of its limit. The link needs the quota
check of a rename, which changes a log command and was not built.

**Cost.** None.

**Tests.** `test_link_outside_the_project_of_its_file_comes_back`, and the expected failure `test_only_link_in_a_project_comes_back`.
