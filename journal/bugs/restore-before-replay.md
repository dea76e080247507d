# A restore removed a file whose chunks were in unreplayed segments

**Found by** a model's independent test of the fix in `unreplayed-chunks-denied.md`, which had caused it.

**Symptom.** All holders of a chunk had started with a segment that they could not open. A restore reported the file as `lost`.

**Cause.** `Read` no longer denied such a chunk, but `FindChunks` did.

**Fix.** Both use `ChunkStore::CheckPresenceIsKnown`. The restore fails with the segment's path, and its rerun keeps the file.

**Cost.** A restore needs that segment to be readable or removed, as it needs every node to run.

**Test.** `test_restore_before_replay.py`
