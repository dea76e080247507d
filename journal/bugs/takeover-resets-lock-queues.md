# A takeover gave queued calls a new timeout

**Found by** the mount's simulator, in seeds beyond those that CTest runs.

**Symptom.** A `rename` or `mknod` that waited for a kernel lock during a takeover took over 30 s, in 7 of 600 seeds.

**Cause.** The calls stayed in the kernel, but the age of their queue was not handed over. The successor's began at zero.

**Fix.** The state includes the queues' ages, the known waiters of each file, and each thread's path walk. The handover version is unreleased, and stays 1.

**Still open.** 3 of 1,500 seeds exceed 30 s, with one `rename` and two reads. The logs of two show pauses that fail again and again during an outage. Each holds the next request for up to
0.6 s, which probably adds to the timeouts.

**Test.** `LockQueueMonitorTest.SuccessorOfATakeoverKeepsTheAgeOfAQueue`, and `firn_mount_sim --takeovers`.
