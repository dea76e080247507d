# A pin counted the overwritten bytes of a released file twice

**Found by** a model's reading of the pins. The test failed before this change.

**Symptom.** Until its restore had ended, a released file that was overwritten in place counted as up to twice its size, in `firn status` and toward the limits on pins.

**Cause.** `GetPinnedSize` added the extents to the released length, although they can cover it.

**Fix.** The sum is capped at the file's size. The totals are stored, so `caps_pinned_size` records which formula has counted an inode: an older pin
leaves them as it has entered.

**Left.** For a partly released sparse file it is an upper bound, because the shard does not know where the copy has holes.

**Cost.** Three bytes in a pinned inode.

**Test.** `test_pin_counts_the_overwritten_bytes_of_a_released_file_once`.
