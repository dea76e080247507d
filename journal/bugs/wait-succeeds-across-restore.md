# `hsm archive --wait` succeeded for a request that a restore had dropped

**Found by** a model's independent test of the operator's tools.

**How it showed.** The command waited while the metadata was lost and restored, and exited with 0. The file was not archived.

**Cause.** The shard took each action id that was neither current nor failed for a completed one, and an unknown file for a deleted one.

**Fix.** An id of an earlier generation gives `UNAVAILABLE`, unless it is a restore and the file is resident. The command fails with `EAGAIN`, since the
content that it was asked to archive may be gone. A blocked reader repeats its request.

**Cost.** None.

**Test.** `test_restore_side_effects.py::test_archive_command_does_not_succeed_for_a_request_that_a_restore_drops`
