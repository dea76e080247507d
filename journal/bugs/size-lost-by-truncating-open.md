# `sendfile` missed a write that had raced `open(O_TRUNC)`

**Found by** a model's review of `append-after-truncating-open.md`, and then shown on one mount without a fault.

**Symptom.** After such a race, `sendfile` through an open descriptor found the file empty, until a `stat` or `read` on that mount.

**Cause.** The kernel sets its size to 0 when the open ends, without a request. `sendfile` and page faults use that size, also without a request.

| Option | Outcome |
| --- | --- |
| Set the kernel's size under the inode's lock, at doubling intervals for 1 s after the open | Built and removed. The size stays wrong until the next call. A test that waited for it still failed in some runs, and a hidden caller's repeated append got `ESTALE` in one |
| No `ATOMIC_O_TRUNC` | The fix. The file above has its cost |

**Test.** `test_sendfile_gets_a_write_that_raced_a_truncating_open`.
