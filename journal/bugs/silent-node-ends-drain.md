# A restart ended a drain that waited for the quarantine

**Found by** a model's reading of the fix in `drain-abandons-quarantine.md`.

**How it showed.** A draining node with the only data of a lost history was silent for 5 s. Its drain ended, and its removal said that the disk
could be deleted.

**Cause.** A draining node counts as dead after 5 s, and only a live node's heartbeat held the drain.

**Fix.** The map stores what a draining node has last reported, so that also survives a change of the map's leader. A node that is dead when its
drain begins holds nothing up, so `undrain` and `drain` give up one that has died since. The refused removal says so.

**Cost.** That extra step, for a node that dies during such a drain.

**Test.** `test_drain_during_retention.py::test_drain_waits_for_the_quarantine_of_a_node_that_falls_silent`
