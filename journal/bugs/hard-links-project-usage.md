# Hard links made a project count 0 bytes

**Found by** a model's independent test of permissions.

**Symptom.** After `cp -al data snapshot` and `mv snapshot` across a project's boundary, the files counted for the snapshot's
side for good, also after its removal. The project's limit was void, and `link` within it gave `EXDEV`.

**Cause.** The propagation reassigned files with several names, and nothing reassigned them when a name went away.

**Fix.** A file whose project changes while it has several names gets `may_span_projects`. Each change of such a file's names or
of a directory's project gives it a `Propagation` record, and the leader then reads the projects of its directories. It keeps
its project if one of them has it, and otherwise takes another; no project comes last. The simulator no longer exempts files
that once had several names.

At first each rename of a name outside the project took the file out until the review had run, which lifted the limit for that
time. A rename now leaves the project of such a file to the review.
For the move of a whole directory see `links-in-several-projects.md`.

**Option not taken.** A review after every removal of a hard link needs no flag, but costs two log entries for each name of a
`cp -al` tree, also in a cluster without projects.

**Cost.** That work, only for files that have crossed a boundary. Files that 0.2.0 has assigned wrongly have no flag: removing
the project and setting it again reassigns its tree. fsck does not compare projects.

**Tests.** The first two functions of `test_project_links.py`.
