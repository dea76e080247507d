# A non-blocking lock request waited for the data nodes without a limit

**Found by** a model's reading of the client, and then shown with paused data nodes.

**Symptom.** After a buffered write, `flock` with `LOCK_NB` did not return within 30 s.

**Cause.** Each change of a lock first commits the file's writes, without a deadline.

**Fix.** A request that does not wait commits them before it joins that queue, and fails with `ETIMEDOUT` if their upload is still running after 20 s. It waits for the shard as before.

**Cost.** Such a request also fails behind an upload that needs over 20 s.

**Test.** `test_non_blocking_request_ends_while_earlier_writes_cannot_be_stored`.
