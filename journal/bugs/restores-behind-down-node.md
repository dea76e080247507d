# Restores from a down node starved those from a live one

**Found by:** a model's independent test of the archive tier.

**How it showed:** With restores queued on 40 volumes of a dead node, the same user's restore from the live node never started.

**Cause:** A shard reported only a user's 32 oldest demands.

**Fix:** The limit applies to each pair of nodes. Such restores also kept their reservations on the fast tier, which blocked
others in the same way. When space is short, the leader now probes their nodes, and suspends them until one answers.

**Cost:** Larger reports with many archive nodes. Not measured.

**Test:** `test_archive_node_failures.py::test_restores_from_a_down_node_delay_none_from_a_live_one`
