# The mount inspected threads that had only been idle

**Found by** a test that counts the mount's reads of `/proc`, which failed on a loaded machine.

**How it showed.** 77 reads where 30 were allowed, and once 3,110.

**Cause.** `PathWalkTimer` samples a thread's system call after a second of path walk, but counted the time between two calls as well. So each
call after a pause of 1 to 10 s was inspected, and load stretched the test's pauses of 0.6 s that far. With stopped and continued servers the test made
120 such reads, one in each turn. The larger count came from 2 of 60 runs, in which the test's two directories were on different shards. The
permission checks after a rename between shards are inspected by design.

**Fix.** Time outside requests does not make a sample due. The first version missed calls that begin with the read of an ACL, so an idle machine still made 70 to
110 reads. A permission check without leases is inspected only if the result can be used.

**The test** demanded few reads at any load, but slow calls are inspected by design. It now leaves out the reads during a call of over 50 ms and
for 5 s after it, allows fewer of the others, keeps its directories on one shard, and also runs with pauses of 1.5 s. A version that applied the 50 ms to five calls together
checked nothing on a busy machine, and so hid the incomplete fix. Now a round must have 300 checked calls, and the test is skipped after 4 rounds without them.

**Cost.** None.

**Test.** `test_caller_inspection.py::test_ordinary_calls_of_a_group_member_read_only_the_groups` and `path_walk_timer_test.cc`.
