# Where the system stands

2027-01-08. The figures are in `docs/performance.md` and `docs/scale.md`, which mark every missed target.

## Wrong results that remain

| | Where |
| --- | --- |
| `RWF_APPEND` can silently replace another mount's plain write, a flagged append by io_uring or by a hidden caller, or, from an `O_TRUNC` or `O_EXCL` descriptor, an `O_APPEND` write | `page-cache.md`, `conformance.md` |
| A cached read can return zeros beyond the end if a `truncate` or `fallocate` on its mount starts or ends within a thread's wakeup of the fill | `audit.md`, finding G |
| Racing renames by callers outside the mount's PID namespace can get a wrong error, and their lock queues are not bounded to 30 s | `docs/mount.md` |
| A stall of over 100 ms during a reply can leave a stale name for 1 s. Never observed; its guard was removed | `audit.md` |

## Three departures from the design

- A writer that extends a file which is open elsewhere reads `/proc` after `open`, after `fsync` and once a second.
- For a caller that the mount cannot see, opening a released file waits for the restore.
- A write to a full fast tier holds its inode's lock for up to 8 s while the policy frees space. Only a timer bounds that wait.

## The three weakest points

1. **The page cache is right only by a model of the kernel's size and pages,** kept with delays of 10 to 200 ms and `ptrace`
   restarts. Each longer audit has found something in it, and one fix caused a hang. The simulator cannot reach this code. If the
   next audit finds more, consider direct handles for files that another mount has shortened.
2. **The main job has no margin above about 8,000 operations a second.** Calls sometimes stall for 0.2 to 0.7 s. In the two traced
   cases one mount's threads lost their cores and a lock queue formed (`request-path.md`). The mount's loop needs 120 us for each
   operation, and half of its requests are lookups below 0750 directories.
3. **A failover on a small cluster near its limit.** On 6 nodes the successors' links saturate, and calls took up to 11 s
   (`failover.md`). Forwarded requests bypass admission, and slow data nodes are not detected.

`RenameLoopGuard::HasCurrentPath` is quadratic in the depth of a tree, which fails the deepest walk under the sanitizers
(`sanitizers.md`). The archive has still never met real tape.
