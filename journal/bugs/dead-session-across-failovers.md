# Each failover restarted a dead mount's timeout

**Found by** a model's independent test of long outages.

**Symptom.** With a restart of the leader every 20 s, a killed mount's lock ended after 94 s.

**Cause.** The time of a session's last request was only in the leader's memory.

**Fix.** From 2 s after the end of a poll on, the leader logs it every 2 s, and logs its end. A new leader starts from that value, but
leaves the client at least 10 s to attach. The first version began at 10 s of silence. In an audit, a leader
changed 7 s after a cold start, so the dead mounts' sessions lasted 37 s, and two releases got `EAGAIN` beyond their bound.

**Cost.** Up to 14 log entries for a dead session, shared with others that are silent at the same time. A client that returns
less than 100 ms before a failover has 10 s or more, instead of 30 s, to reach the next leader.

**Tests.** `test_long_outages.py::test_lock_of_a_dead_mount_ends_despite_failovers`, `EarlyFailoverDoesNotRestartTheTimeoutOfASilentSession`.
