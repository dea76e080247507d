# One full metadata disk stopped its shards

**Found by** a model's independent review of durability.

**Symptom.** A node whose disk other data had filled kept its shards and refused every change, while `firn status` showed
nothing. As a follower it was `current` in every other query, so `safe-to-stop` allowed stopping a second node.

**Cause.** Free space was no part of a node's health. A follower with a full log dropped entries but accepted the next
heartbeat, and `is_current` followed the last message.

**Fix.** A nearly full disk is an impairment, so the node resigns and the status names it. Creates are refused when the
voters that answer and have space are no majority, whichever node leads: before, a leader filled its followers' smaller
disks. A replica is not current while its log is full, or while it has not stored an entry that it knew to be committed 3 s
ago, which also covers a stuck disk.

**Cost.** One `statvfs` on each node every 250 ms.

**Tests.** `test_full_disks.py`, and `test_catch_up.py::test_replica_with_stuck_disk_is_not_current`.
