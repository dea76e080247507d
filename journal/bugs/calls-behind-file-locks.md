# Calls on names waited for minutes behind a file's writers and readers

**Found by** a model's independent stress test, and by one of the recorded limits.

**How it showed.** An `unlink` or `rename` took 39 to 53 s during large or throttled writes, and 79 s behind four `fsync` calls in an outage.
On a full tier 16 unlinks took 158 s together. Each `stat` and `create` in that directory waited as long. Four readers of an unreachable
page took 40, 60, 80 and 100 s. And 13 of 32 throttled writers of one file got `ETIMEDOUT`, although their data fitted.

**Cause.** Each timeout was for one request. The kernel holds a file's lock for a whole `write`, repeats a failed page fill for each reader,
and lets a removal wait for the file's lock with the directory's. The estimate of lock queues saw none of that, but counted the throttle's
sleeps as a fault.

**Fix.** `../order-of-waits.md`, "Calls behind a busy file", has the rules, and `InodeLockMonitor` applies them.

| Option | Outcome |
| --- | --- |
| End each write after 1 s with a short count | Not built. It hits programs although nobody waits, and cannot end an append |
| Give a removal a placeholder. Chosen | It takes the placeholder's lock, so no writer is disturbed. It needs the caller's system call, because a placeholder unhashes the file's dentry |
| The same for `link` and `chmod` | Not built. Their replies set the size of the real inode, which is safe only under its lock |
| A budget from the waiter's lookup on. Chosen for the rest | The holders first yield, and then fail |

**Failed attempts.**

- Writes yielded after 4 s, to keep calls under 10 s. A model's test of the fix showed that programs which do not repeat a short write then lose
  data on a healthy cluster, where waiting would have been within the bound. They now yield after 13 s. After 17 s, `futimens` had too little time
  to commit their buffers. Even its full 10 s were at times too few, so it gets 4 s more while uploads succeed.
- Queued writes failed once a `chmod` had waited for 16 s, and then for 24 s. On a slow link, 16 of 38 healthy writes got `ETIMEDOUT`. Writes that make
  progress now fail only for an `open`, or for a waiter that blocks its directory.
- Any blocking call after a lookup counted as a wait. A model's test showed that `cat >>log <fifo` then failed the log's other writers. A thread that sleeps
  interruptibly, or that a probe passes, is now no waiter.
- A rename took its placeholder after 0.2 s, like an unlink. The same test found that the file's descriptors then show as deleted, so it now waits 6 s.
- The first request of any hidden caller on the file ended the wait. That was often a holder's `fchmod`.
- Between a hidden rename's lookup and the probe that confirms its wait, the rename lock looked drained. Seven renames then each got a new budget.
- A `write` from a mapping of an unreachable file holds its lock without a request. A slow fill now counts for the file that its thread writes.
- An `open` with `O_TRUNC` takes the file's lock only after its request, which therefore does not end its wait.
- Each hidden lookup counted as a waiter, so `ls -l` made a long write short. One that a `GETATTR` follows now counts only if its directory stays locked.
- An `fsync` that waits for writebacks sends no request, so a `chmod` behind it took 20 s and then its own 10 s. A failed writeback now counts for the file's queue.

**Cost.** A rename of a file that is busy for over 6 s looks to its users like another mount's. The throttle delays a large `write` once, so such writers fill the tier sooner. While a file
is busy for over 3 s, a worker reads the state of each thread every 3 s. Speed was not measured.

**Still open.** A hidden call on a descriptor sends no lookup, and a hidden `truncate` sends the requests of a `stat`. They wait for as long as the writes before them
succeed. A hidden `open` with `O_PATH` looks like a `chmod`, and so makes the holders yield. For queues of synchronous writes, see
`waiters-behind-write-queues.md`.

**Test.** `test_kernel_lock_queues.py`, `test_lock_holders.py`, `test_short_writes.py`, `test_busy_file_writers.py`, `test_unrelated_waits.py`.
