# Former voters deleted the replicas on restored snapshots

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** On snapshots from before all three replicas of a shard had moved, the former nodes deleted them within
seconds, and `accept-history` refused.

**Cause.** A node deleted each replica that the newest map placed elsewhere.

**Fix.** It suspends such a replica, and deletes it once a present host leads the group with a confirmed history and without
it. `accept-history` resumes the suspended replicas if the present hosts are empty. Stopping the replica instead was
rejected: its records would pin the shared write-ahead log, and a process can attach a group only once.

**Cost.** The source of a move keeps its replica until it has reached the new leader.

**Test.** `test_rollback_reconciliation.py::test_disks_from_before_the_replacement_of_metadata_nodes_can_be_accepted`, and
`DrainedHistoryTest`
