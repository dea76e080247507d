# Repairs without a source stopped all other rebuilds

**Found by:** a model's independent test of the operator's procedures.

**How it showed:** With 170,000 imports whose only copy was on a dead node, an ordinary file never got its second copy.

**Cause:** Failed repairs were queued again without limit, and filled the queue on which the evacuation and the inventory wait.

**Fix:** They are retried only while they fill at most half of the queue. After dropping any, the node lists the objects again,
and reports that it is reconciling until then.

**Rejected and left:** The drain of a node with a file's only copy still does not end while that node is dead.

**Cost:** Repeated listings while more than 32,768 objects have no source. Not measured.

**Test:** `test_operator_procedures.py::test_single_copy_imports_do_not_block_rebuild_of_dead_archive_node`
