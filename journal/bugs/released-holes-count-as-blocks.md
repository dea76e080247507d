# The holes of a released file count in `st_blocks`

**Found by** a model's independent test of the core: 20 blocks became 2,097,152.

**Cause.** The whole released length counts as data. The map of the holes is in the archive copy.

**Failed attempt.** Limiting that length to the copy's data in `hole_bytes` gave the right count. But the stored inode derives `resident_bytes` from that field, so fsck, the check
of layouts and many simulator seeds failed. A fix needs a field of its own.

**Fix.** `Attributes.released_hole_bytes` follows from the archive object's `data_size` and is not stored, so it is right for earlier files too. After a truncation it
is a lower bound. A released file keeps one block.

**Test.** `test_release_keeps_the_block_count`
