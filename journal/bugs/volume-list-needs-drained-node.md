# `firn volume list` failed for a drained node that was stopped

**Found by** a model's independent test of the operator's tools.

**Symptom.** It exited with 75 until the node's removal. The search of `retire` for an unknown volume needed that node too.

**Cause.** `VolumeJob` required an answer from every node that is not removed.

**Fix.** It shares `IsDrained` with fsck, and ignores the silence of such a node.

**Cost.** None. The command still waits 5 s for the node.

**Test.** `test_absent_archive_nodes.py::test_volume_commands_need_no_drained_node`
