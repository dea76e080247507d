# A node resigned 5 s after a short stall of its disk

**Found by** the simulator, in 1 of 100,000 seeds (95538352 on 54ad4ec).

**Symptom.** A listing took 3.0 s without a fault in progress, because a node gave up its shards for 0.4 s of slowness that had ended.

**Cause,** from reading. The disk's delay is the median of the last 30 writes. An idle log adds no samples, so a slow median stayed and
counted as 4 s of evidence.

**Fix.** A verdict on the disk begins only within a second of a write that took at least that median. An existing verdict still lasts
while the disk is idle. Seeds do not carry over between commits, so the original one could not confirm the fix.

**Cost.** A slow disk that is idle is judged at its next write.

**Test.** `SlownessTest.OldSamplesBeginNoVerdict`.
