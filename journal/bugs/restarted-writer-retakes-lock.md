# A restarted writer takes the lock again before the waiter

**Found by** an intermittent failure of `test_writes_that_let_a_waiter_pass_are_stored_once`.

**Symptom.** `fchmod` behind 150 synchronous appenders on a slow shard took over 30 s, in 4 of 14 concurrent runs. The log showed
groups of restarts with pauses of over 1 s between them.

**Cause** (inferred from those pauses). A restarted thread can take the inode's lock again before the woken waiter has a CPU. It was
restarted only once in 3 s, so each such thread made a whole slow write in front of the queue.

**Fix.** A thread is restarted up to 8 times before it is exempt for 3 s. Then 14 of 14 concurrent runs passed, in 17 to 22 s. The
same test has also failed with `ETIMEDOUT` for the queued writes on an overloaded machine; whether that had this cause is unknown.

**Cost.** Up to 7 more restarts of a write while another call has waited for 13 s.
