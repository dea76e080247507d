# `undelete --fid` read a leading 0 as octal

**Found by** a model's review of the design, and reproduced by a model's independent test of the recorded faults.

**Cause.** CLI11 parsed the number with `strtoull` and base 0, while `firn path` has its own parser.

**Fix.** Both use `ParseFid`. It costs nothing.

**Test.** `test_fid_with_a_leading_zero_is_decimal` in `test_undelete_generations.py`.
