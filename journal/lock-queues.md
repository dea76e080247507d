# The 30-second bound behind kernel locks

2027-01-07. Calls in one directory queue on its kernel lock, and the mount sees them one at a time: 64 unlinks of 500 ms
made the last take 32 s. A timeout for each request cannot bound that.

**A plain timer fails the wrong programs.** "Reject once slow requests have run back to back for 10 s" cannot tell 200
queued processes from one `rm -rf` on a slow disk. The monitor instead bounds each call's own wait by the slow time
since the latest of:

- the end of the same thread's previous call;
- the start of the thread, read from `/proc` only when the estimate exceeds 1 s;
- the previous call of any thread that has since gone through the queue, which is first-in first-out;
- a gap of 100 ms without any request under that lock.

At 9 s it rejects, and goes on rejecting everything until no overdue call has come for 100 ms. Without that hold, a
thread that was just rejected can take the lock again before the woken waiter does, and each of 200 would add its
500 ms. Mutations are rejected unsent. Lookups get 25 ms, because programs read a failed stat as "no such file".

In the unit test's model (200 threads of 50 calls, requests of 0.1, 0.5 and 10 s, with and without lock stealing) no
call exceeds 21 s. Up to 6 threads at 500 ms are never rejected, however long they run.

**Wrong guesses, both found by system tests on a healthy cluster.**

1. The first version had no thread age, and took a lock for busy up to 1 s (the rename lock: 9 s) after a slow request.
   Forty directory moves of 1 s, each from a new thread, looked like one queue, and the tenth got `EAGAIN`. So did an
   unrelated call seconds later. The thread's age alone did not fix it; that also took the 100 ms gap.
2. The lookups of a rename run under the mount-wide rename lock, but look like any others. With a majority gone, 200
   renames in 200 directories would take 10 s each. So after a call has timed out, the client fails calls to unreachable
   shards at once. I first kept that up for a fixed 2 s, and a stat right after recovery failed. It now lasts only while
   calls follow each other within 100 ms.

After an outage, the queue used to be rejected just when the shard answered again. The limit is therefore 11 s if the last
request of 1 s or more has succeeded. The model's bound of 21 s still holds.

A thread that has been idle for long and arrives during 9 s of unbroken slow requests by others was rejected
without having waited, until one of them had gone through the queue twice; see the last section.

## Lookups do not show their locks

2027-01-08. Two faults had one cause: every lookup was charged to its parent, as if it held that lock alone.

- Eight threads that called `stat` on servers with 100 ms of latency got `EAGAIN` after 9 s, in a directory that nothing changed.
- 800 renames of absent names, each in its own directory, took up to 93 s. Their lookups hold the mount's rename lock, and no
  rename request follows to show that.

Shared holders form no queue, because the kernel admits all of them at once. So the question is which lookups are exclusive.

| Option | Outcome |
| --- | --- |
| Count lookups that overlap no other | Not built. A revalidation holds no lock, so one `stat` loop would hide a queue of unlinks |
| Charge a lookup when a mutation follows | Not built. Misses exactly the calls that end at `ENOENT` or `EEXIST` |
| Charge all slow lookups to the rename lock | Not built. Any idle thread would fail on a slow network |
| Measure the queue with a probe that takes the lock | Not built. The probe of the rename lock is a real rename, and each probe stalls all lookups |
| Read the caller's system call, but only if it can have waited for 3 s. Chosen | That needs a thread without a request for so long, while requests of 20 ms or more have kept the mount busy |

The first version inspected after 1 s of requests over 5 ms. On a busy machine that was a large share of the main job's calls.
With it, the slowest of the 800 renames took 10.7 s; now it takes 12.8 s, and 1,680 `stat` calls give no error. An overdue
shared lookup now gets 2 s instead of 25 ms, and an overdue exclusive one only what leases cover. A mutation counts as slow from 5 ms
instead of 20: 1,600 queued calls of 19 ms would have passed 30 s unnoticed.

## Callers that all have thread 0

2027-01-08. A mount in a child PID namespace gets pid 0 for callers outside it. They shared one record, so each call seemed to follow
that thread's previous one, and no queue was ever overdue. Every source of the estimate above needs a thread id, except the gap.

| Option | Outcome |
| --- | --- |
| The plain timer for these callers | Not built. One `rm -rf` over a slow network would fail every 9 s |
| Drain the queue with `ESTALE`, and count the names that come back | Not built. Removals already use the kernel's only retry, so the error would surface |
| Time a notification that takes the parent's lock | Not built. It reaches neither a file's lock nor the rename lock |
| Time a system call of the mount itself. Chosen | `fchownat` takes any inode's lock and `renameat` the rename lock. The mount refuses the request, so nothing changes |

The probe finds the inode with `open_by_handle_at`, which needs no path and sends no request. Its return proves that all calls from
before its start have been served. Each lookup of such a caller counts as exclusive, on its parent and on the rename lock, and a probe
corrects that after each second of slow requests. Probes of one lock run one after another, so the estimate is up to twice the real wait.
Visible callers start no probe, which keeps its stall of the lookups away from them.

`test_slow_shards.py` now runs every case with hidden callers too. The probe could replace the whole estimate, with its reads of `/proc`,
at the price of that capability and of errors after 5 s. That was not tried.

## Probes for all callers, and without a capability

2027-01-08. A model's review of the recorded limits listed two faults, and both reproduced. Idle threads that each made one slow call, one after another, got
`EAGAIN` after 9 s. And without `CAP_DAC_READ_SEARCH`, 400 hidden callers queued for 40 s, because a failed probe counted as one that had passed.

Visible callers now start a probe too, once their estimate exceeds 3 s. A probe that may not open a handle walks the path that the node table knows, and checks with `fstatfs`
that it has reached the right node. One that fails corrects nothing. The tests are `test_series_of_idle_threads_is_not_taken_for_a_queue` and
`test_hidden_callers_queue_without_capability`.

## One probe instead of the estimate

2027-01-10. The sections above end with three kinds of probe, an estimate from thread ages and call ends, and a search of all threads in `/proc`: 1,586 lines,
with two bounds still broken. Each fault had been a wrong inference, and each fix another one.

**The wrong belief.** The table under "Callers that all have thread 0" says that a notification cannot reach a file's lock. It can:
`fuse_reverse_inval_entry` locks the inode and only then checks that it is a directory. So one notification probes any inode, without a path, a capability
or a request. No document promises that order, so each mount tests it: it holds an `unlink` of a private file for 10 ms, and refuses to start if the probe passes.

**The rule.** A lock gets a probe each second while slow requests hold it. The start of the last probe that has passed bounds every waiter's age.

| Option | Outcome |
| --- | --- |
| Fail requests while the probe is older than 5 s. A prototype's slowest of 200 unlinks took 10.4 s | Not built. It fails the whole queue after a failover of 6 s, and the calls behind a busy file just when that is free again |
| Several probes in flight, for a tighter bound than twice the wait | Not built. 56 stalled directories would need about 1,000 threads |
| After 9 s, the holders share 3 s of requests. Chosen | One rule replaces the limits of 9, 11 and 25 s. In the unit test, 11 threads of 500 ms are never rejected (6 were tested before), and 200 wait at most 21 s |

A lookup does not show its locks. A sampler looks at the running requests every 100 ms, and reads the system call of at most 16 slow lookups, once the mount
has been slow for 0.5 s. A probe of a directory that only shared lookups hold would make them wait for each other, so those start none.
A request on the common path costs a push and a pop on a vector, and a lookup in an empty hash map.

The probe of the rename lock used to rename between a real directory and the root, and so held the rename lock while it waited for their queues. It now uses two
directories that only this kernel knows, whose cached names need no lock.

**The `rename` of 43 s** had two budgets in a row. Its path walk could take 25 s, and the queue of the rename lock then began its own 11 s, plus a request of
10 s. The wait for that lock also counted as a pause between two calls, which restarted the walk's timer. Now a walk has 17 s, so that one holder's request
fits after it, and it passes its start time on to the locks that it may wait for next. That is from reading the code, and the system test passes since. The simulator then found a third part in 4 of
1,500 seeds: each queued rename waits for its directories, whose requests had their full 10 s. So all requests share the deadline of the rename lock's queue.

**A probe cannot see a waiter.** Behind one `write` of 200 MiB it blocks whether or not a `futimens` waits too. Treating the probe as the waiter would make every
write of over 13 s short, with nobody waiting. So a search remains, but only for a file that has been stalled for 1 s, and only among its own callers' processes.
It reads no `wchan`, and a caller's memory only for the source path of a `link`.

A model's independent test put the waiter into another process than the writers, and four calls then took over 30 s:

| Call | Cause | Outcome |
| --- | --- | --- |
| `link` to `a/b/c/new` | The lookups of the new path displaced the source from the thread's last two | Fixed: the record keeps the last regular file |
| `link` of `/proc/self/fd/N` | The source has no lookup | Fixed: a thread whose last lookup found nothing is a candidate, and its path names the descriptor |
| `fchmod` of an inherited descriptor, and `chmod` of a cached name | The process has sent no request | Open. Only a scan of all threads finds it, and neither call holds a directory's lock |

Behind one large write, the `link` now takes about 20 s. Behind 150 synchronous writers it waits 21 to 26 s, and twice exceeded 30 s on an overloaded machine. Counting its
path walk did not change that; the walk takes only 2 s.

The same test found two limits of the probes. That of the rename lock needs the mount point, so on a covered mount one series of slow renames counts as a queue. And by
their patches, Linux 6.19 to 7.1 checked for a directory before they took the lock, until a revert in July 2026. The test at the start refuses those kernels.

**`chmod` behind synchronous writes.** Writes that made progress never failed for a `chmod`, so one that could not be restarted broke the bound. Now every waiter
ends them after 21 s. It was 24 s at first, which left too little for the call's path walk and its own request in a run of the whole suite. With dirty mapped pages that still took over 30 s, twice:

1. Each restart dropped the written pages. The mapping filled them again, and the next write waited 0.4 s for that fill. Such files now get no restarts.
2. Each writeback that timed out for the waiter dropped its pages too, with the same effect: 4 calls left the queue in a second. That drop now follows the waiter.

It then still exceeded 30 s in one whole run, in which the first holder failed 27 s after the `chmod`. The first guess was that the waiter was found late. A log of each
search showed it found within 1.2 s, with the right age. The delay is after the limit: the holders' first failure came 3 to 9 s later, probably because they wait for
page fills, each of which gets 1 s. So a file with writebacks now gets the limit of 16 s. The `chmod` then had the lock after 19.6 to 23.0 s in 7 runs, and the test passed 21 of 21.
The call's duration is about 25 s with either limit, because its own request waits until then. That hid the gain at first. The drain still has no bound of its own.
The cost is that slow but healthy writes beside such a mapping get `ETIMEDOUT` 5 s sooner. Only a writeback within the last 10 s counts, so a former mapping costs nothing.

**Wrong guesses, found by the unit test.** The sampler first counted a mount as slow only if it saw a slow request, and requests of 150 ms hid from every third
sample: 800 renames took 120 s. And passing the rename lock's age on to the directories' queues gave each directory a new 3 s: ten renames took 28 s. After
18 s behind the rename lock, all queues are now drained.

One more came from the whole suite: with one rule for all waiters, 3 s without a slow success counted as an outage, which a series of restarted writes can look like.
A waiter that blocks no directory allows 10 s, as before.

**Cost.** A path that needs over 17 s fails, where it had 25 s. Synchronous writers that cannot be restarted get `ETIMEDOUT` if a `chmod` has waited for 21 s. A process
that has not used a file for a minute, and then calls `fchmod` on it, waits for the running writes.

**Left.** Six files still read `/proc/PID/stack` or `wchan` for other purposes, and three list all processes. `scripts/lint` names them and admits no other.

## A bound on the drain, and waiters that send no request

**The drain.** A log of each holder's request showed where the 3 to 9 s go. Writes, writebacks and `fsync` calls leave the queue in under 1 ms each. But one write fails, because its
thread's previous one has timed out. Its pages are dropped, the mapping fills them again behind the uncommitted writes, and the next holder waits for that fill. In three runs the queue drained in 3.5, 6.2
and 6.7 s, with 25 to 48 fills of up to 1 s. On a shared file each writeback also asks the shard for the size, and with 300 writers the `chmod` exceeded 30 s.

Each of these waits had a timeout of its own, and their number had none. The holders now share 2 s. After that a write or an `fsync` is refused unsent, a fill fails, a failed write does not wait
for the drop of its pages, and a writeback is buffered without reading the size or merging.

| The test's duration, one run each at a load average of 50 to 80 | Before | After |
| --- | --- | --- |
| 100 writers | 25.3 s; 23.7 to 27.4 s in four more runs | 21.1 s |
| 600 writers | 32.0 s | 27.9 s |
| 300 writers, and the file is open on another mount | Failed at 30 s | 22.9 s |

| Option | Outcome |
| --- | --- |
| Drop a failed write's pages only after the waiter has passed | Not built. Its bytes are kept out of writebacks until the drop, so later stores to them would be lost for seconds |
| Restart the faulting thread instead of failing its fill | Not built. It would fault again at once, and needs `ptrace` |

**Cost.** A fill that is in front of the waiter after those 2 s gives SIGBUS at once instead of after 1 s. In the three runs, 93 of 114 fills had timed out anyway.

**Inherited descriptors and cached names.** `fchmod`, `ftruncate` and a `chmod` of a cached name take the lock before any request, so nothing leads from the file to their process.

| Option | Outcome |
| --- | --- |
| Search the descendants of the file's callers | Not built. It misses daemons, passed descriptors and cached names |
| End the caching of a name when its file is opened for writing | Not built. It does nothing for descriptors, and the notification needs the directory's lock |
| Read the state of all threads, every 8 s while a file stays stalled. Chosen | The call ends after 25 s behind a write of over 35 s |

That brings back the search that the probe had removed, but as the slow path that finds every waiter: a file that is stalled for less than 8 s never starts it. It costs one read of
`status` for each thread, on workers. The first version took any blocked call on a path for a waiter if the file's name was cached, even one on another file system. Without a
request of its thread, the path must now end in that name. A waiter that only this search finds counts from the previous one, so it can disturb the writers up to 8 s early. The search among the file's callers stays, because the throttle and a blocked directory need a waiter within 3 s.

**A write that was not cut short.** That `fchmod` then gave `EAGAIN` in each run, which was first put down to the 64 MiB in the write buffer, and the test was made to accept it. A log of the requests showed
another cause. The test's buffer was untouched memory, and the kernel ends a request at each page that is not resident, so the write arrived in parts of 4,048 and 48 bytes. Only a full
request could end a call. A waiter of 13 s also lifts the buffer's limit, so all 250 MiB were buffered by 18 s, and the `fchmod` had to commit them. A short request of a call of over 1 MiB now ends it too.
The test demands success again, and takes 21 to 23 s. On a link that needs over 14 s for 64 MiB, the call still fails.

**The slow `link`** did not reproduce. Another process's `link` behind 150 synchronous writers took 13.7 to 15.6 s in four runs, and its `chmod` 13.9 and 14.4 s, half of them with six busy loops on each core.
From reading, a waiter that five searches in a row find runnable loses its age. Keeping the age was rejected: a thread that repeats one `lseek` would then seem to wait for ever.

**No fix for untraceable callers.** A thread that waits for the lock in `futimens` and one that waits for it in `write` differ only in `/proc/PID/syscall`. Taking both for waiters makes queued writes short, and
taking neither leaves the `futimens` waiting. The README's two rows are the two sides of that choice.

**The second probe stays.** `InodeProbes` looks as if the notification could replace it. But its `SETATTR` arrives while it holds the lock, and so separates two `write` calls of one thread exactly.
The notification's result arrives after the lock has passed on, so a loop of appends of unknown length would never show the end of a call.

**So do these reads of `/proc/PID/stack`.** From reading, `/proc/PID/syscall` can replace none of them:

| File | Why not |
| --- | --- |
| `working_directories.cc` | It looks for a `chdir` that has no CPU, for which `syscall` says only `running` |
| `thread_status.cc` | io_uring issues a linked request while `syscall` still shows the preceding `write` |
| `fault_suspender.cc` | A read-ahead of one page and a fill for which the thread waits send the same request, and any fault shows as no call |
| `renamed_names.cc` | It tells the lookups of one `rename` apart |

**A covered mount's rename lock** still has no probe. One could start from a renaming thread's `/proc/PID/cwd`, but `..` leads from there into the covering mount, so it would need
a pair of private directories in each working directory, and their first lookup waits for the very queue. It was not built.

## A probe can overtake the queue of renames

One of 800 queued renames took over 30 s in a whole test run. Timing every call of that test showed two outcomes, in older builds too: all calls ended by 13 s, or
about 300 survived the drain and ended at 24 s. The rename lock is a mutex, not first-in first-out. While the holders fail at once it changes hands so often that the next
probe takes it ahead of a waiter that is being woken. That fast probe ended the drain and reset the queue's age, and an outage in the second round then passed 30 s.

A fast probe of a draining rename lock now counts only once no request begins during two more, for at most 0.5 s. Runs with a second round: 7 of 25 before, 0 of 32 after.
Extending the drain by a fixed time was the alternative, but it would fail the calls that follow the queue. The locks of directories can be overtaken too; I saw no such run there.

## The path walk counts toward a waiter's age

An untraceable `open(O_CREAT)` behind 150 synchronous writers exceeded 30 s in one run of the whole suite, and the holders were still failing after 29 s. Its log did not show why. Sixteen repeats took
27.0 to 28.0 s with their setup, and none failed. The 21 s began at the walk's last reply, and the test's shard runs for 2 ms in 400, so a starved walk is a probable cause. The age now includes the walk, and seven repeats took
23.8 to 26.7 s; an eighth did not have to wait. **That the walk was the cause is not shown.**

## Waiters on an overloaded machine

The section above was a wrong guess. A path walk has a start time only after two samples, an `OPEN` resets it, and the call's own request did not use it. A log of each change of the contention,
at load averages of 300 to 850, showed three ways in which a waiter's age was too low.

| Observed | Change |
| --- | --- |
| An `open(O_CREAT)` spent about 3.9 s in its lookup, a further wait and its `OPEN`. Only then did its 25 s begin | The age includes the thread's preceding series of requests of 20 ms or more, up to 5 s, and so does the deadline of its own request |
| The search of all 8,000 threads took up to 1.3 s. Each process had 2 s from the start of the search, and the paths of blocked calls were then read one after another. A miss costs a whole interval | The search waits for as long as reads keep ending, reads the paths concurrently, and has its own pool and task. It runs every 5 s instead of 8, so a waiter is known after 7.3 s instead of 11 |
| A writer without a CPU sent no request for 200 ms, so its file counted as idle, and no waiter could be older than that | The age of the lock's probe counts too |

The miss itself was not seen in a log: one run failed before the log was added, and none of the 12 with it.

**Cost.** On a slow cluster a waiter can disturb the writers up to 5 s early, if its thread has just made other slow calls. A stalled file causes 60% more searches.
