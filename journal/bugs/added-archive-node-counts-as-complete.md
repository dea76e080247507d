# `safe-to-stop` accepted the first archive node before the second had its copies

**Found by** a model's independent test of the operator's tools.

**Symptom.** Just after a second archive node was added, the first one was safe to stop, and reads of released files then waited.

**Cause.** The new node compared its inventory before the map had placed it. A node that is not in use adds no second copies, so it reported no repairs.

**Fix.** An active node begins its first comparison only once it is in use, and counts as catching up until then.

**Cost.** None.

**Test.** `test_membership_transitions.py::test_first_archive_node_is_safe_to_stop_only_after_its_copies_are_duplicated`
