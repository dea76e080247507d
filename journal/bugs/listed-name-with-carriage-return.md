# A listed name with a carriage return removed its sibling

**Found by** a model's independent test of the operator's tools.

**Symptom.** `find -name $'*\r' | firn rm --files-from -` removed `result.nc` and kept the junk file that the list named.

**Cause.** CRLF and a byte-order mark were stripped without a look at the literal path.

**Fix.** The list is refused if a line changes in that step and its literal path exists.

**Cost.** One `lstat` for each line of a list with CRLF.

**Test.** `test_removal_targets.py::test_listed_name_with_a_carriage_return_does_not_remove_its_sibling`.
