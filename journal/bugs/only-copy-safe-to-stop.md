# `safe-to-stop` accepted the holder of an only copy

**Found by** a model's independent test of the operator's tools.

**Symptom.** After an import with one location, `firn node safe-to-stop` accepted that node, and reads of the file then waited.

**Cause.** The check assumed that an object without a pending repair has two copies. An import gets its second at its first restore.

**Fix.** An archive node notes such an object when an import registers it and in each inventory comparison, and forgets it after a
comparison that finds none. The check refuses that node, and one whose first comparison has not ended. Exact counters in the shards
would need a count of all existing inodes after the upgrade.

**Cost.** The refusal can outlast the last sole copy by one comparison's interval, which is therefore at most a minute, or ten times a
comparison's duration, while a shard has one. A running archive node is refused until its first comparison has ended.

**Test.** `test_operator_procedures.py::test_holder_of_only_copy_is_not_safe_to_stop`.
