# `futimens` after a write on a slow link came close to its timeout

**Found by** a failure of `test_write_that_yields_the_lock_stores_exactly_its_count` on a loaded machine.

**Symptom.** That failure did not recur in 21 runs. In six that were timed, the write yielded the lock after 12 s as intended, and `futimens` then waited 8.5 to 14 s for
the buffered data. Its limit for that is 14 s.

**Cause.** The upload window grew by the duration of its fastest upload, as if all the others had ended with it. On a link that its connections share unevenly, the mount
therefore accepted more than the intended 9 s of data.

**Fix.** The window grows only by the bytes that were really completed during an upload. With that and the `SendLimiter`, the wait was 6.7 to 7.8 s in three runs.

**Cost.** The window grows more slowly behind slow disks.

**Test.** `upload_window_test.cc`.
