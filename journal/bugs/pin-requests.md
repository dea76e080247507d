# Two commands did not do to pins what they said

**Found by** a model's independent test of the core.

**Symptom.** The pin of an empty file was not stored, and `firn hsm release` during a restore kept the pins. Both exited with 0.

**Cause.** Both were shortcuts from before pins outlasted a rewrite or a failed restore.

**Fix.** Both are removed for new log entries.

**Cost.** None.

**Test.** `test_pin_requests.py`.
