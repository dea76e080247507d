# Writers took the space that a restore had reserved

**Found by** a model's independent test of the core.

**Symptom.** A tier with a capacity of 20 MiB held 30.

**Cause.** A commit was admitted by the resident bytes alone.

**Fix.** It is admitted by the usage, which includes admitted restores.

**Cost.** A writer on a nearly full tier can get `ENOSPC` while a restore waits for its volume.

**Test.** `test_restore_reservations.py`.
