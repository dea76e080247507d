# `firn fsck` failed for a drained node that was stopped

**Found by** a model's independent test of the operator's tools.

**Symptom.** Between the stop of a drained data or archive node and its removal, `firn fsck` reported "cannot scan".

**Cause.** It required an answer from every node that is not removed.

**Fix.** A drained node that does not answer counts as a removed one: it is no error, but an item that a file still has there is missing.

**Cost.** None.

**Test.** `test_membership_transitions.py::test_fsck_passes_without_a_drained_node`
