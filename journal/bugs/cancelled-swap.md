# A cancelled swap left data that nothing released

**Found by** a model's independent test of the core.

**Symptom.** After `firn hsm cancel` during the restore of a file with 30,000 extents, a part of the file stayed resident, and
neither a release nor the policy freed it.

**Cause.** A swap in several log entries made a file clean, released and partly resident, which all other code takes for empty.

**Fix.** The end of the request releases that part again, unless it ends with `EIO`: then those bytes may be the only intact ones.

**Cost.** None measured.

**Test.** `test_cancelled_swaps.py`.
