# A file with over 32 names left its project

**Found by** a model's reading.

**How it showed.** After most of its directories had moved out of a full project, the file counted for no project and could grow, although one name was still
there. `firn path` printed only some names, and none once the listed directories had lost theirs.

**Cause.** `Inode.parents` has room for 32 directories. Beyond that it dropped some and kept outdated ones.

**Fix.** Table `p` counts the further names by directory, and refills the inode's list when that loses one. So both together are exact. The propagation only
queues the review of such a file, which reads 64 directories at a time and stops at one in the file's project. At first each name waited for a running review, and
the move of 17,500 directories had not ended after 200 s. Now they do not, and reviews pause for 0.1 ms per name.

**Option not taken.** An unbounded list would make each of 65,000 links store an inode of up to 520 kB.

**Left.** The list of a file that had over 32 names before this version stays inexact.

**Cost.** One more write for each name beyond 32. A read of such an inode without a session scans those records. Not measured.

**Tests.** `test_file_with_many_directories_stays_in_its_project_until_its_last_name_leaves`, `test_all_hard_links_are_listed`, and
`ParentsTest.RandomChangesOfManyNamesKeepTheDirectoriesExact`.
