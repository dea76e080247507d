# Usage wrapped around

**Found by** a model's independent test of the operator's tools.

**Symptom.** One user's 16,384 sparse files of 1 PiB, which take 4 s to make, showed as 0 bytes, and a limit was judged against that.

**Cause.** The counters had 64 bits and wrapped on purpose, so that a removal restored the total.

**Fix.** Bytes are summed in 128 bits, and the records have a second field for the high half. Refusing growth beyond 2^63 was the
alternative, but shards do not know each other's exact usage, so their sum could still wrap. A total that 0.2.0 has stored after it
wrapped stays too low by 2^64, which `firn fsck` reports, until removals would make it negative.

**Cost.** None measured. The new field is absent below 2^64.

**Test.** `test_operator_procedures.py::test_usage_does_not_wrap_around`.
