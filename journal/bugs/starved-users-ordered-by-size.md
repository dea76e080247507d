# With more users than drives, a small request starved

**Found by** a model's independent test of the core.

**Symptom.** Beside six users' bulk restores on two drives, a seventh user's restore or archive of one file got no drive until theirs had nearly ended.

**Cause.** All waiting users counted as starved, and among those the longest sweep went first, however recently its user had had a drive.

**Fix.** Among starved users, the one that has been without a drive for longest goes first.

A second test found the same for blocked readers: users without a drive of the share tied, and the oldest request won, so one reader waited for all
earlier ones of all users. The tie now goes to the user who has waited longest since the last turn.

**Cost.** None.

**Tests.** `test_drive_fairness.py`, `test_reader_fairness.py`
