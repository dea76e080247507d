# SIGTERM dropped the counted part of a large append

**Found by** a model's independent test of the mount.

**Symptom.** A mount got SIGTERM during an append of 5 MB. The `write` returned 1 to 3 MiB, which were not stored, and the mount exited with 0.

**Cause.** The last commit skipped an append whose further parts were still expected.

**Fix.** It ends all appends first, because no further request is served.

**Cost.** None.

**Test.** `CommitOfAllFilesIncludesTheAcceptedPartsOfAnAppend`.
