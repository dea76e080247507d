# An untraceable append replaced data beside a stat

**Found by** an independent model-written test of a suspected fault.

**Symptom.** A starved `chmod` lowered the kernel's size after another mount's append. An `RWF_APPEND` write began at that size, and replaced the other mount's record in about 1 of 150 rounds.

**Cause.** The mount sampled the kernel's size after the write had arrived. A concurrent `stat` had corrected it by then, so the write looked like an overwrite.

**Fix.** The doubt is removed before any write: the first open for writing waits up to 1 s for the inode's lock, which the earlier reply's thread holds, and then raises the size. After a timeout, the next
unidentified write below the end replaces no data, whatever the sample shows.

**Cost.** One probe and one notification at an open that follows this mount's `chmod` or `link` and another mount's extension. After the timeout, one plain overwrite by an untraceable caller fails with `ESTALE`.

**Test.** `AppendRaceTest` in `append_race_test`.
