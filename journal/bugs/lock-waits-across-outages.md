# A call that waited for a kernel lock across outages took over 30 s

**Found by** `firn_mount_sim`, in 3 of 6,000 seeds.

| Seed | Trace |
| --- | --- |
| 7001793 | All metadata nodes are paused three times, with gaps of 0.1 s and 2 s. A `rename` spends 15.5 s on its path in the first two pauses. It then waits for a kernel lock through the third, and sends no request that the mount could fail |
| 7002923 | A `write` holds a page's lock for 10.1 s and times out. A `sendfile` of that page sends its first request only then, and that is still unanswered 20 s later |

**Cause.** The mount's timeouts each covered only a part of the call.

**Fix.** Stalled requests [share one deadline](../outage-budget.md), which has the cost. A page fill subtracts the time of the requests on its file that have just failed.

**Test.** `mount_sim_outage_seeds` in CTest, and `OutageBudgetTest.RepeatedShortOutagesAddUp`.
