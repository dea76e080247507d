# One restore that could not fit blocked all others

**Found by:** a model's independent test of the archive tier.

**How it showed:** A file that did not fit beside pinned data neither started nor failed while any job closed a file each second.
Reads of small files waited too, with 55% of the tier free.

**Cause:** `ENOSPC` needed 3 s in which no shard had anything to free. The backlog was FIFO, and its head's size was reserved
against all shards.

**Fix:** Shards report an upper bound of what they can free. A restore that has not fit beside the rest for 3 s fails, and one
that fits only above the high watermark is admitted there. Smaller restores may pass a head that has waited for 3 s.

**Rejected and left:** Unlimited overtaking would starve a large restore, because each small one keeps its space for the grace
time. So periods with and without it alternate. A shard with 128 or more releasable files reports no bound, and its last one counts for a second.

**Cost:** A second index of the backlog in memory. A large restore can wait for one more `restore_grace_time`. Not measured.

**Test:** `test_restore_admission.py`: the first two tests
