# The archive of a fragmented file never ended

**Found by** a model's independent test of stress loads.

**Symptom.** Each attempt to archive a file of 24 MB with 1.5 million extents timed out after 20 s, and was repeated without limit.

**Cause.** `ReadExtents` sent one request for each extent, and all those of a piece of 4 MiB shared one deadline.

**Fix.** Extents that lie within 8 KiB of each other in one chunk are read with one request, also for mounts. That is not enough
if each extent has its own chunk, so the mover gives every 1,024 extents their own deadline.

**Cost.** Up to 8 KiB of unused bytes are transferred for each request that is saved.

**Tests.** `ChunkClientTest.ReadsNearbyExtentsOfAChunkWithOneRequest`, and `test_fragmented_file_is_archived_and_restored` in
`test_fragmented_files.py`.
