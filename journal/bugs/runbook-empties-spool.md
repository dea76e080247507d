# The runbook emptied the spool of a node whose store was lost

- **Found by:** a model's comparison of the manual's promises.
- **Shown by:** For permanently lost volumes, the runbook said to empty the data directory. That has the spool, and the
  links to imported volumes, which may be the only copies.
- **Cause:** The step was written for the simulated library, before the spool existed.
- **Fix:** Only the catalog is removed.
- **Cost:** None.
- **Test:** `test_node_with_a_lost_store_keeps_its_spool` follows the step.
