# A wiped node showed `0 to repair`

**Found by** a model's independent review of durability.

**Symptom.** A node with an empty disk showed `0 to repair` until its scan of the inodes had reached the first missing copy.
An operator who then replaced the second disk, as the docs allowed, lost every released file.

**Cause.** The text status printed `pending_repairs`, which counts only what the inventory has found so far. `safe-to-stop`
had its own, right, condition.

**Fix.** `CountRepairs` serves both, and has no value while a node compares inventories. That state now also covers an
archive node whose check of its own copies failed or whose shard got another history, and a data node that has not reached
the end of a shard's chunk events in the last 5 s.

**Cost.** While a shard is down, data nodes show `comparing inventories`, and `safe-to-stop` refuses to stop one.

**Tests.** `test_catch_up.py::test_node_has_no_repair_count_before_its_inventory`.
