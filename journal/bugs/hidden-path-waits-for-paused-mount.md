# A hidden caller's path waits for a paused mount (open)

**Found by** a model that ran the tests of slow clients with hidden callers.

**Cause.** The times of a directory reveal a change that a paused mount has not acknowledged, so a read of them waits until that mount's session lease ends.

**Why the mount cannot avoid that read.** In `fs/fuse/dir.c`, `fuse_perm_getattr` and `fuse_update_get_attr` both call `fuse_do_getattr` without a file. So a path walk and a
`stat` send the same request, and `stat` returns the times of the reply. Only the thread id differs, and a hidden caller has none.

| Option | Why not |
| --- | --- |
| Cache only the permissions | One timeout, `i_time`, covers all attributes, and no notification invalidates only the times |
| `FUSE_STATX` for `stat` | It is sent only if the caller asks for the birth time |
| Fail the request | `fuse_permission` returns that error |
| Reply with the last known times | A `stat` could miss a completed change |
| The shard serves the times without its pending changes | It would keep a version of the directory for each of them, and they become visible in any order. Not built |

**Test.** `test_paused_mount_delays_only_calls_on_its_name` of `test_isolated_names.py`, an expected failure.
