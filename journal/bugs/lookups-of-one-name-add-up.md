# `stat` calls on one name took 10 s each, in series

**Found by** an independent model-written record of calls under faults.

**How it showed.** Six threads called `stat` on a name whose lookup timed out at a shard that still answered its polls. They returned after 10, 20, and so on to 60 s.

**Cause.** The kernel runs the lookups of a name without a dentry one at a time, under the directory's shared lock. The mount assumed that shared holders form no queue.

**Fix.** The lookups [share one deadline](../outage-budget.md), and end after 10 and 17 s. Slow lookups of an absent name had the same queue, and now count as exclusive holders.

**Test.** Both tests of `stat` in `test_chained_waits.py`, and `OutageBudgetTest.RequestsOnOneNameShareOneDeadline`.
