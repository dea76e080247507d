# A late writeback replaced another mount's data

**Found by** models' independent tests of mappings.

**How it showed.** Another mount had written and fsynced, and its bytes were undone without an error:

| Trigger | Cause |
| --- | --- |
| The mapping's mount was paused for 2 s | No recall had started the snapshots, so the whole page was written |
| `msync` had failed in a partition | The commit had no deadline and named no version, so it was applied after the partition |
| A writeback had over 64 changed ranges | It was merged with the file's content under a lock, which excluded only programs that lock |
| A write-only descriptor had cached the page, or a write had covered it | The shard revokes pages only from sessions that have read the layout |
| The session had expired | No revocation reached the mount, and its mapping kept the replaced bytes |

**Fix.** A writeback that has bytes which the mapping has not changed names the version that those bytes are from, and the shard refuses it if another
client has changed its range since. A merge names the version that it has read, is tried 4 times, and then writes the ranges one by one. Any other writeback
carries its caller's deadline, and names a version after that. A recall registers the writer as a holder of pages, and a cached write beside another writer
drops the pages that it covers. After each attach the mount checks the version of each file that it has open for reading.

**Cost.** A paused mount's store fails with `ESTALE` if another mount has changed any byte of that page. An attach costs one request for each such file.
The speed was not measured.

**Tests.** `test_mapping_commits.py`, `test_mapping_coherence.py` and `test_failed_msync_does_not_replace_later_data`.
