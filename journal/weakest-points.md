# The weakest points of version 0.1.0

2027-01-08. `page-cache.md`, `caller-inspection.md`, `transport.md`, `slow-nodes.md` and `metadata-history.md` record what
was done about them afterwards.

## The last fault runs

| Run | Commit | Result |
| --- | --- | --- |
| Tree removal during a bulk restore (4 variants), mover faults and lease turnover, at full size | `aefb571` | All pass, at a load average of 50 to 110 |
| 100,000 new simulator seeds | `aefb571` | All pass. Later changes are only in the mount, which the simulator does not link |
| fsx in 9 configurations for 40 s each, and fsstress on two mounts | `136630a` | No fault |
| 23 node faults at 6,400 operations a second on 2 mounts | `3a5eb14` | **One failed:** a call of 10.7 s with a metadata node cut off, on a machine with a load average of up to 220 |
| The audit, for one hour and on separate machines | `aefb571` | **Violations**, fixed afterwards; see `audit.md`. The hour has not been repeated |

The cut-off test then passed three times on a half-idle machine, but its median latency from arrival was 3.5 to 5.6 s.
An election and a grace period explain only 1.5 s of outage. The rest is a backlog that a saturated load never drains; see `slow-nodes.md`.

## Reads left the page cache

The audit's reader got zeros for appended bytes. Three choices were open: document it, bypass the cache for recently
changed files, or bypass it always. The second only narrows the window, so the third is the default, and `--cache-file-data`
keeps the old way. It is expensive. On a loaded machine, one run each, `dd bs=4k` read 107 MB/s and then 111 again,
against 425 and 1,600 with the cache. Mappings and `sendfile` must still use those pages, so by inference they can still see
the zeros. The mechanism is unproven: the guess is that the kernel applies an older size late. If so, ordering those sizes would
cover mappings and bring the cache back.

## The three weakest points

1. **The mount guesses what the kernel is doing,** from `/proc`, repeated calls and `ptrace`. Nearly every wrong answer found
   so far was there: durability of `O_SYNC`, a truncation after a failed asynchronous write, io_uring's position, moved
   directories, zeros in a cached page. The simulator cannot reach this code, and it has run on two kernels. Each new
   kind of test has found something, so more remains.
2. **A failover under thousands of clients has no margin.** Leaders are not placed by load, and a node that has run out
   of descriptors can still win an election. Four of the last six such runs had errors or calls over 10 s, all above the held rate (`failover.md`).
3. **The archive has never met real tape.** Volumes are not repacked, the read-back before a release goes through the page cache,
   and the catalog has not been measured at the lab's size.
