# Archive nodes wait for a drained node

**Found by** a model's independent test of the operator's tools.

**Symptom.** While a drained archive node is stopped, the retirement of an imported volume with a sole copy never ends, and `lost_copies` stays 0.

**Cause.** The search for copies asks drained nodes too, as a last source, and counted their silence as an incomplete answer.

**Fix.** `CopyTransfer::QueryNode` still asks them, but needs no answer, as after their removal. No other attempt was made.

**Cost.** A copy that only a stopped, drained node still has counts as lost.

**Tests.** The two `*_beside_a_drained_node` in `test_archive_maintenance.py`.
