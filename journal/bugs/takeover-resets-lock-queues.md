# A takeover gave queued calls a new timeout

**Found by** the mount's simulator, in seeds beyond those that CTest runs.

**Symptom.** A `rename` or `mknod` that waited for a kernel lock during a takeover took over 30 s, in 7 of 600 seeds.

**Cause.** The calls stayed in the kernel, but the age of their queue was not handed over. The successor's began at zero.

**Fix.** The state includes the queues' ages, the known waiters of each file, and each thread's path walk. The handover version is unreleased, and stays 1.

**A second cause.** After a page fill has timed out, the kernel's repeat gets a short timeout if it comes within 250 ms. A pause of 0.6 s held it back for longer, so a read waited
twice for 20 s. `FailedFills` now excludes the pause, and is handed over.

**The simulator was not deterministic** with `--takeovers`, because the successor started tasks in the order of the predecessor's hash tables. `TransferEntries` now sorts. One of 60
seeds still has three traces, for a reason that was not found.

**Tried without a gain.** Refusing to pause while a lock's queue is older than 9 s: 3 of 2,000 seeds exceeded 30 s with it, and 2 without.

**Still open.** With `--takeovers --split`, 22 of 2,000 seeds exceeded 30 s before these fixes, and 1 does after them.

**Test.** `LockQueueMonitorTest.SuccessorOfATakeoverKeepsTheAgeOfAQueue`, `FailedFillsTest`, and `firn_mount_sim --takeovers`.
