# Deletions and renames filled nearly full metadata disks

**Found by** a model's independent review of durability, and another's test of what an ordinary user can exhaust.

**Symptom.** `firn rm -r` on metadata disks at their reserve took them to 0 bytes in 10 s, after which no change succeeded.
Renaming one directory with 95 KB of extended attributes in a loop did the same.

**Cause.** Both are exempt from the reserve, but wrote undelete records that are larger than what they remove. The records'
limits counted no bytes. Compactions took the rest, and then waited for space with their partial output on disk.

**Fix.** An entry says whether its shard is short of space, and then writes no undelete record. A record counts once more for
each KiB. The stores of a node share an `SstFileManager`, which postpones a compaction whose input is larger than three
quarters of the free space, or than the free space less a quarter of the reserve. The reserve is the one of the storage
nodes: an eighth of the disk, at most 1 GiB, instead of a tenth and 256 MiB. Dropping old records was rejected: other data
can fill a disk for a minute, and the loss would be permanent.

**Cost.** What is deleted during the shortage cannot be undeleted. The purge records of archived files are still written, and
stay for `purge_delay`.

**Tests.** `test_full_disks.py::test_renames_and_removals_do_not_fill_nearly_full_metadata_disks`.
