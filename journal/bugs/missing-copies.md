# Some files never got their missing copy

**Found by:** a model's independent test of the archive tier.

**How it showed:** After a second archive node was added, no earlier file could be released. An import with one location kept it
after one cancel, or if it was empty. A truncated stub stayed dirty.

**Cause:** Archive nodes took over only the copies of nodes that had left. The policy's queues held only files with resident data,
and took a clean file for one with enough copies.

**Fix:** An inventory or a release makes a node add the second copy of an object that has one. `TieringState.needs_archive` puts
the other files into the archive queue.

**Cost:** Adding the second node copies the whole archive. A truncated stub is restored by the policy. A file that an earlier
version left in such a state is queued at its next change or release.

**Test:** `test_policy_queues.py`: the first four tests
