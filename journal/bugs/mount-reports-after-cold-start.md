# A rolled-back shard served before a running mount had reported

**Found by** the test suite, once.

**Symptom.** A shard on old disks served for about 40 ms, and then halted on the report of a mount.

**Cause.** A cold start slept for a fixed time, and did not know which mounts had reported. Any delay of a mount exceeded it: the backoff and the
probe interval of 500 ms after all nodes were down, a lack of CPU time, or a pause. Which of them added up in that run was not traced.

**Failed attempt.** 1.5 s instead of 1 s only made it rarer.

**Fix.** A client whose polls fail sends its session id and its position in one `SessionReport`. A cold start waits for that of each stored session.

**What remains.** A silent mount may be dead, so the wait ends after 7 s, before the other mounts' calls time out. A mount whose session is newer
than the disks still gets 1.5 s. A later report halts the shard only afterwards.

**Cost.** A cold start takes 7 s if a client has died with the servers; see `cold-start-fails-waiting-calls.md`.
A failover of over 0.5 s costs one request for each session.

**Test.** `test_rollback_witnesses.py::test_cold_start_waits_for_a_paused_mount`
