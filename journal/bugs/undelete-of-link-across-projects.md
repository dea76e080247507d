# The undelete of a hard link gave `EXDEV`

**Found by** a model's independent test of the operator's commands.

**Cause.** It had the check of `link`, which requires another name of the file in the target's project.

**Fix.** A name outside of all projects comes back without that, because the file stays in its project.

A file's only name in a project can make it join that project, so its link gets the quota check of a rename.

**Cost.** One field in the command.

**Tests.** `test_link_outside_the_project_of_its_file_comes_back`, `test_only_link_in_a_project_comes_back` and
`test_only_link_in_a_project_must_fit_its_quota`.
