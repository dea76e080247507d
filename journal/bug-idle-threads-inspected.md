# The mount inspected threads that had only been idle

**Found by** a test that counts the mount's reads of `/proc`, which failed on a loaded machine.

**How it showed.** 77 reads where 30 were allowed, and once 3,110.

**Cause.** `PathWalkTimer` samples a thread's system call after a second of path walk, but counted the time between two calls as well. So each
call after a pause of 1 to 10 s was inspected, and load stretched the test's pauses of 0.6 s that far. With stopped and continued servers the test made
120 such reads, one in each turn. The larger count is of `syscall` and `stack`, as for the permission checks of a mount that the shards
count as slow and grant no leases. That case did not repeat.

**Fix.** Time outside requests does not make a sample due. A permission check without leases is inspected only if the result can be used.

**The test** demanded few reads at any load, but slow calls are inspected by design. It now leaves out the reads during a turn of over 50 ms and
for 5 s after it, allows fewer of the others, and also runs with pauses of 1.5 s.

**Cost.** None.

**Test.** `test_caller_inspection.py::test_ordinary_calls_of_a_group_member_read_only_the_groups` and `path_walk_timer_test.cc`.
