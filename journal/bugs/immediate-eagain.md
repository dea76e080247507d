# A lookup failed at once with `EAGAIN` on a starved host

**Symptom.** One of 3,000 mounts, on a host with 45% steal, logged "shard 2 is out of reach" for a call that had not waited, although no earlier call had failed.

**Cause,** from reading; a test gives the same error. Any request that failed after 2 s opened the `FailFastWindow`, also one of the mount's own with a short timeout, and even one to another shard.
One failed poll made a shard count as out of reach. The manual promises 10 s.

**Fix.** A call fails at once only if its shard's polls have failed for 8 s. After a call's whole timeout that holds, so the queue behind it drains as before.
Opening the window only for callers' requests would not do: a call behind a long queue has a short timeout too.

**Test.** `SessionTest.CallBehindOneWithAShortTimeoutOutlastsAShortOutage`.
