# A call was applied long after its timeout

**Found by** a model's independent test of calls under partitions.

**Symptom.** `ftruncate` failed with `ETIMEDOUT` after 10 s of a partition. `stat` showed the file unchanged, and another mount
rewrote it. 18 s after the error the truncation was applied.

**Cause.** The kernel retransmitted the request from the closed socket. Only a later mutation of the same session would have
raised `lowest_live_request_id` above it.

| Option | Outcome |
| --- | --- |
| Reset the connection with `SO_LINGER` | Misses a request in a proxy, a follower or the leader's own queue |
| Log a fence before the mount's next read | Does not protect a check on another mount while this one is still cut off |
| A deadline in wall time | A wrong wall clock must stay harmless |
| A deadline on the leader's monotonic clock (chosen) | Holds for all mounts, and needs no log entry |

**Fix.** Responses carry the leader's time, from which `LeaderClock` keeps a lower bound that allows for clock drift. The leader
checks the deadline when a request arrives and before each proposal. A deadline of another term is rejected with the new time.
Two related gaps are closed too. An entry could be in the log but uncommitted, behind slow disks, while reads still showed the
old state: `LateProposals` makes those reads wait. And an overloaded shard could end a call with `ETIMEDOUT` before its deadline: the
router now repeats a mutation whose outcome is open.

A second independent test found that a one-round commit across shards could still end late, because only the coordinator's intent had
the deadline. The coordinator now aborts if the votes come after it, and a participant's slow intent makes reads wait.

If the coordinator failed before it had logged that abort, its successor still committed on a prepare that had arrived after the caller's
check. So a prepare now carries the deadline on the participant's clock, for which the coordinator keeps a `LeaderClock` too. That costs
one more round trip after a change of either leader, or after about 50 s without a one-round commit between the two.

**Cost.** A mutation that meets a new leader before the session's poll does takes one more round trip. One attempt can be logged during
85% of the time that is left. Reads of what a stuck entry changes fail after 10 s instead of returning the old state. Speed was not measured.

**Tests.** `test_session_fencing.py`: `test_truncation_is_not_applied_after_its_timeout` and
`test_check_after_timeout_is_final_while_entry_is_uncommitted`; `test_timed_out_transactions.py`;
`OneRoundCommitTest.LatePrepareDoesNotCommitARenameThatACheckHasShownUnapplied`.
