# The audit refused a release that had a failed path and was then ended by a takeover

**Found by** one failure of `test_history_with_takeovers_has_no_violation`, with two such commands.

**Cause.** The check, not the product. It allowed a path's race error with status 1, and a takeover's message with status 75, but not both in one command.
A command exits with 1 if any path has failed for a lasting cause. The report cut both lists of errors at 300 characters, so the takeover's message
was seen only in part for one command, and is inferred for the other.

**Fix.** With status 1, the other errors must be allowed by themselves, and there must be one.

**Test.** `test_checker_allows_a_takeover_to_end_only_the_running_commands_of_its_mount`.
