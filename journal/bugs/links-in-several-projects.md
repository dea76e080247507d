# Hard links lifted a project's limit for a moment, and `link` gave `EXDEV` inside a project

**Found by** a model's reading of the fix in `hard-links-project-usage.md`. Both tests failed before this change.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `cp -al data snapshot` and `mv snapshot` out of a full project, files in the project could grow | The propagation took each file out of the project, and only its review brought it back | A name that leaves all projects only queues the review (`DeferProjectExit`), which reads the other names first |
| `ln a/file a/link` gave `EXDEV` if the file counted for the project of another of its names, or the propagation had not reached it | The shard compared the target's project with the inode's | After that error the client reads the file's directories. If one is in the target's project it repeats the link with `name_project`, and the shard queues a review |

**Option not taken.** Allowing any link to a file with `may_span_projects` needs no reads, but lets the file spread to further projects.

For files with over 32 names see `many-names-leave-project.md`.

**Cost.** A link that fails with `EXDEV` first reads the file and its directories. Not measured.

**Tests.** The last two functions of `test_project_links.py`.
