# One segment file that could not be opened stopped a data node's repair and reclamation

**Found by** a model's independent test of the core, on ext4 with one cleared inode.

**Symptom.** No bad chunk of the node was repaired, fsck could not scan it, and deleted files freed no space. With a recently written segment it did not start.

**Cause.** The loops over files in `ChunkStore::List`, `Recover` and `NumberedFiles::Remove` returned at the first error. The last also stopped an archive
node's erasure of volumes. A read error in a half-dead segment kept the pass over the other sparse segments from running.

**Fix.** An error belongs to its file. `List` cannot fail, and marks the file's chunks as bad. Since the error may be transient, a verified read from the
medium clears the mark. `Remove` tries every file and returns the errors by number. `DeferSegment` excludes a segment whose replay, compaction or removal
has failed for 10 s. `firn volume retire --wait` reports a volume that cannot be removed.
Sealing a segment after a failed replay was rejected: it would count as empty, and be removed with its acknowledged chunks.

**Cost.** A segment with a permanent error keeps its space, about 16 MiB at most, and logs an error every 10 s.

**Test.** `test_unopenable_segments.py`
