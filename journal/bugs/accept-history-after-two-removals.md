# `accept-history` failed on disks from before two removals

**Found by** a model's review of the project's assumptions; a later model's test reproduced it.

**How it showed.** It exited with 1 and advised starting nodes that had been removed.

**Cause.** A forced election still needs a majority of the old membership.

**Fix.** If the removed voters leave no majority, the most complete surviving replica appends a membership without them, in a
term of its own. A removed node can never vote again, so no second group can form.

**Cost.** None.

**Test.** `test_rollback_reconciliation.py::test_disks_from_before_the_replacement_of_metadata_nodes_can_be_accepted`, and
`DrainedHistoryTest`
