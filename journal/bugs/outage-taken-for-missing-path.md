# Commands took an outage for a missing path

**Found by** a model's independent test of the operator's tools.

**Symptom.** In an outage `firn undelete`, and `firn hsm` on a mount's root or a symbolic link, exited with 1 instead of 75.

**Cause.** Every error of resolving the path became `NOT_FOUND`.

**Fix.** The error keeps its meaning.

**Cost.** None.

**Test.** `test_command_outcomes.py::test_commands_that_resolve_their_paths_exit_with_75_in_an_outage`.
