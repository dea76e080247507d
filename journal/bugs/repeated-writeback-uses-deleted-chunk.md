# A repeated writeback referenced a deleted chunk

**Found by** a model's independent test of the core.

**Symptom.** The reply to a mapping's commit was lost for over 20 s, while another mount compacted the file. Afterwards that page gave `EIO` for good.

**Cause.** The mount repeats a writeback that has timed out, and used the same chunk ids. The first attempt had been applied, so the compaction had deleted those chunks.

**Fix.** Every repeat of a commit that may have been applied stores its chunks again under new ids.

**Cost.** One more upload after such a timeout.

**Test.** `test_repeated_writebacks.py`.
