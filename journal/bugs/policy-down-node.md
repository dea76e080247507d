# The policy released nothing while one archive node of four was down

**Found by:** a model's independent test of the archive tier.

**How it showed:** Writers got `ENOSPC`, although a manual release of the newer files succeeded.

**Cause:** Files whose release was refused with `UNAVAILABLE` stayed the first candidates, and counted as space that was about to
be freed.

**Fix:** The leader remembers the nodes that have failed a confirmation, and probes them. Its scans pass over files with a copy
there, and start again when a node returns or after a minute. Files that are refused for another reason are left out for 5 s.

**Rejected and left:** Postponing the files in the log would lose their order of use, and with two nodes would postpone every
file.

**Cost:** During an outage, a scan reads the inode of each file that it passes, at most 1,024 for each queue and round. Not
measured.

**Test:** `test_archive_node_failures.py::test_policy_releases_other_files_while_those_of_a_down_node_are_the_oldest`
