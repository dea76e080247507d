# A pause of the servers ended healthy sessions

**Found by** a model's independent test of locks under pauses.

**Symptom.** After all metadata servers had been paused for 33 s, healthy mounts had lost their locks and their open unlinked files.

A second test found the same after a power cut, when the storage nodes started 30 s after the metadata nodes.

**Cause.** Raft discounts its own stall and stays leader. The session table counted the same time as the clients' silence,
before it had read their queued polls.

**Fix.** Time in which the leader's timer was over 100 ms late, the leader had no read lease, or the shard was halted counts
toward no session's timeout. Polls are not answered in any of the three.

**Cost.** A dead mount's locks last longer by that time.

**Tests.** `test_session_fencing.py::test_pause_of_all_servers_ends_no_session` and
`test_long_outages.py::test_lock_survives_a_cold_start_with_late_storage_nodes`.
