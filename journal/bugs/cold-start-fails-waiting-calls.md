# A cold start beside a dead mount failed the calls of the others

**Found by** a model's independent test of recent fixes. A regression of `mount-reports-after-cold-start.md`.

**Symptom.** A mount died with all metadata nodes, which were back after 3 s. Another mount's `mkdir` gave `EAGAIN`.

**Cause.** The outage and the 7 s for the dead mount's report used up the call's 10 s.

| Option | Outcome |
| --- | --- |
| Shorten the wait, count it from the start of the outage, or end it when a call is due | Not built. A dead mount and a paused one look the same, so each lets old disks serve before a report that now halts them |
| Skip the wait if the storage nodes have stayed up | Not built. They may have been cut off from the leader while it acknowledged a change |
| Raise the timeout of all calls | Not built. The 30 s bound behind kernel locks assumes 10 s for a holder with a queue |
| Give more time only to calls that meet this wait (chosen) | |

**Fix.** A shard that waits only for its clients says so in its `UNAVAILABLE`. The client then repeats an unapplied call on names until 15 s after its start.
The mount allows that only if no call can have queued for 3 s, so the waiters of a lock stay within the 19 s that its monitor already allows.

At first only calls on names got that time, so an `open`, `utimensat` or `setxattr` without a preceding lookup still failed. Each request that transfers no data
now gets it. `utimensat` failed once more, because it shortened its timeout by the time of a writeback even if there was none, and a shortened timeout is never extended.

**What remains.** A call still ends after 10 s if the outage itself lasts that long, or if an attempt may have been applied (`ETIMEDOUT`). A repeat of that attempt
would have to keep its request id. Calls that have queued behind another for 11 s are refused as before.

**Cost.** One coroutine frame for each call, and a copy of the request for a create, a rename or a change of attributes. Not measured.

**Test.** `test_restart_beside_outage.py`
