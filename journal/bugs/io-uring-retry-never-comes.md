# The second io_uring read across the end gave `EINVAL`

**Found by** `test_large_read_across_the_end_returns_each_byte_once`, which began to fail in every run.

**Cause.** `RetryGuard` expected the kernel to repeat a short read at its first offset, on every kernel after 6.1. A trace of `/dev/fuse` on the
present build of Linux 7.3 showed no such request, so the guard refused the program's next read instead. That build also advances the file position.
The first guess, a regression of the mount, was wrong: the guard had not changed since the test passed.

| Option | Outcome |
| --- | --- |
| An upper limit of the kernel's version | Both behaviours were seen on a 7.3 |
| Tell a retry from a new call by the ring's counters | A guess if several requests are in flight, and a wrong one repeats bytes |
| Test the kernel | Chosen. The others were compared on paper |

**Fix.** `GetIoUringDefects` reads two bytes from a detached FUSE mount that answers with one, and looks at the second byte and the position.
Both guards ask it before they refuse a visible caller. So a `write` after a seek back works on such a kernel too.

**Cost.** One such mount in each process that meets a suspect request. Without `CAP_SYS_ADMIN` the defects are assumed, and the false `EINVAL` stays.
A failed probe was at first remembered for good, without a word; it is now logged and repeated, up to 16 times.
No kernel with the defects was available, so the probe has given only the negative result.

**Test.** The one above and `test_rewrite_succeeds_after_a_failed_test_of_the_kernel`, in `test_submitted_writes.py`.
