# A bad volume kept earlier piped lines from being imported

**Found by** a model's independent test of the operator's tools.

**Symptom.** Up to 511 lines before the failing one were not imported, against `docs/operators/import.md`.

**Cause.** Volumes were checked for a whole batch, which is sorted by name.

**Fix.** They are checked in the order of lines, and the batch is cut at the first failure.

**Cost.** None.

**Test.** `test_operator_inputs.py::test_piped_lines_before_a_missing_volume_are_imported`.
