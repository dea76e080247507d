# Lowering `session_lease_duration` gave stale names

**Found by** a model's independent test of operator procedures.

**Symptom.** After a rolling restart from 20 s to 1 s, a paused mount showed a name that another had removed.

**Cause.** A new leader took its grace period from its own configuration, not from what its predecessor had granted.

**Fix.** Each session's record has the longest session lease that may be in use. A leader grants no longer one, waits for the
longest of them, and logs its own value once the session has attached.

**Cost.** One log entry for each 1,024 sessions after a change of the key.

**Tests.** `test_operator_procedures.py::test_lowered_session_lease_duration_leaves_no_stale_name`.
