# The restore of a mostly overwritten file gave `ENOSPC`

**Found by** a model's reading of the fix in `partly-released-files.md`.

**Symptom.** All but the first and last 100 bytes of a released file of 100 MiB were overwritten, on data disks of 192 MiB. No read of the file succeeded.

**Cause.** The restore reserved 200 bytes, but the mover stored the whole object.

**Fix.** The mover reads the file's layout, and does not store a chunk that extents cover completely. No change uncovers released bytes during an attempt.
The completion still lists that chunk, so that a mistake would give `EIO` instead of a hole.

**Left.** A chunk with one released byte is stored whole. So is all of a sparse object, whose ranges follow its data.

**Cost.** A request to the shard for each restore of more than one chunk, and one for each overwritten chunk. Not measured.

**Test.** `test_restore_needs_no_space_for_overwritten_bytes`.
