# A drained mover was still given work

**Found by:** a model's independent test of the operator's procedures.

**How it showed:** `node drain --wait` returned, and the mover went on archiving.

**Cause:** The scheduler did not read a mover's state.

**Fix:** A mover that is not active gets no assignment, and its running ones are drained.

**Cost:** None.

**Test:** `test_operator_procedures.py::test_drained_mover_gets_no_work`
