# A lookup gave `ENOENT` for a name that another client had added

**Found by** seed 5003620 of `firn_sim`, one of 12,000, without faults.

**Cause.** A grant has one duration. A repeated traversal of a directory gets up to 20 lease durations, and the client also applied that to a subscription
that the same lookup started. The shard ends a subscription after one lease duration. The client's table drops it one lease duration after the response,
which hid the bug unless the response was late or the client's clock slow.

**Fix.** A lookup that starts or renews a subscription gets no long term.

**Cost.** The leases of that one lookup need an earlier renewal. Not measured.

**Test.** `DirectorySubscriptionsTest.FindsANameThatAnotherClientAddedAfterALateResponseToATraversal`.
