# Integer options read a leading 0 as octal

**Found by** a model's independent test of the operator's tools.

**Symptom.** `backup restore --number 000010`, as in the manifest's name, loaded backup 8.

**Cause.** CLI11 parses with base 0. The earlier fix had covered only FIDs.

**Fix.** Every integer option of `firn` drops leading zeros first.

**Cost.** None.

**Test.** `test_operator_inputs.py::test_backup_number_with_leading_zeros_is_decimal`.
