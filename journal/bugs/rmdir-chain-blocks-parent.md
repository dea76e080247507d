# Waiting `rmdir` calls blocked their parent

**Found by** an independent model-written record of calls under faults.

**How it showed.** In each of eight directories a job retried a call on a dead shard, and other processes tried to remove those directories. A create in their healthy parent took 42 to 54 s.

**Cause.** An `rmdir` holds the parent's lock, without a request, while it waits for the child's. Each child's queue was short, and the mount saw no holder of the parent.

**Fix.** The jobs' requests [share one deadline](../outage-budget.md). On slow servers, a slow request in a directory starts a probe of its parent, and that queue's age limits the request.

**Test.** `test_create_ends_behind_removals_that_wait_for_busy_directories` and `LockQueueMonitorTest.RemovalsThatWaitForBusyDirectoriesDoNotAddUp`.
