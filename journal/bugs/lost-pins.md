# Rewriting a file dropped its pins

**Found by:** a model's independent test of the archive tier.

**How it showed:** After `cp` over a pinned file, the policy released it.

**Cause:** The policy's state, with the pins, was cleared whenever a file had no resident bytes and no action.

**Fix:** That state stays while it has pins, and a release removes them explicitly.

**Cost:** None.

**Test:** `test_policy_queues.py::test_pin_outlasts_a_rewrite_and_a_cancelled_restore_but_not_a_release`
