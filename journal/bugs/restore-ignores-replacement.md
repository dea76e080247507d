# A queued restore ignored the replacement of a copy that it had rejected

**Found by** a model's independent test.

**Symptom.** A restore rejected a lost copy, whose node was then drained. When the other copy's node failed, readers waited although the replacement was intact.

**Cause.** A relocation replaced a restore's location only if the restore still listed the former node.

**Fix.** From command version 103, the new location is added otherwise.

**Cost.** None.

**Limit.** By reading, a rejected copy stays unused if its node only returns on the right disk, because that reports no relocation.

**Test.** `test_restores_after_replacement.py`
