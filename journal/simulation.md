# The simulator

2027-01-07. What the checks rest on, what they found, and where they were wrong themselves.

## Decisions

**The checker is told which unanswered calls were applied.** A pure black-box search must try both outcomes of every
timed-out call at every later point, and one outage leaves a dozen of them open. Instead the caller's gid carries the
call's number, and the stored reply of that request shows whether and when it was applied. The search still finds the
order itself: commit order is not a linearization, because a change becomes visible only after its revocations. A wrong
hint can only cause a false alarm. The same hint checks "any other error means not applied" directly.

**A simulated abort is a `longjmp`, and the process's objects leak.** An exception cannot pass the coroutines, and would
run destructors that `abort` does not run.

**One process for each seed.** A violation can then simply exit, and a crash or a leak ends with its seed.

**Faults are aimed.** Half of them wait for a message of a uniformly chosen method and strike its sender or receiver, so
a vote or a swap is hit as often as a heartbeat. Each seed also leaves out a random subset of calls and faults.

A seed costs about 0.15 s of CPU on a loaded machine: 30,000 events, 50 virtual seconds and 850 calls on average.

## Found in the product

- **Zeros in place of data**, in 8% of seeds. A read checked once for the client's own uncommitted writes, but took the
  file's end from the write buffer after each suspension. An append that began during the read lengthened it, and the
  gap read as zeros. Found by the byte check; fixed.
- **A directory move can lose many races.** With 12 workers on two names and a 10 ms disk, one rename met
  `ENTRY_CHANGED` six times, went to the end of the move lock's queue each time, and took 2.3 s with no fault. The queue is
  fair, but the retry is optimistic, so only the request's deadline bounds it. For a while the fault-free bound for a
  directory's rename was 2 s for each attempt. Since fixed, see [the slow calls](#the-slow-calls), and the bound is 2 s in all again.
- **A restore fails after four attempts if a majority of a chunk's disks is full**. Nothing is lost. Its reader got `EIO`, and
  now gets `ENOSPC`.

## Planted bugs

`tests/sim/plant_bugs.py DIRECTORY --count 10000`. The numbers are the first seed that failed, when the simulator was
new and on commits 84dc305 and 95b03fb. They show how hard each bug is to reach, and reproduce only on their commit.

| Bug | First run | Second run | Caught in the second run by |
| --- | --- | --- | --- |
| Log not synced | 2 | 5 | Replicas differ at an index |
| Log segment's name not synced | 62 | 6 | Replicas differ at an index |
| Voting before catching up | 119 | 64 | Replicas differ at an index |
| Voting for a shorter log | 5 | 8 | A shard never recovers |
| Read lease never ends | 313 | **Missed**, then 141 | The read lease check, added for it |
| Chunk not synced | 5 | 3 | fsck: missing chunks |
| Chunk checksum skipped | 137 | 407 | Wrong byte |
| Archive volume not synced | 1 | 1 | Release without a durable copy |
| Restore checksum skipped | 132 | 771 | Wrong byte |
| Unlink keeps the action | 2 | 2 | A deleted file has an action |
| Unlink keeps the archive copy | 1 | 1 | Leak check |
| Write keeps a running archive attempt | 13 | 3 | Release with a copy of other content |
| Permission lease not revoked | 9 | 2 | Linearizability |
| No grace period after an election | 89 | 24 | Linearizability |
| Read not delayed behind a revocation | 345 | 2 | Linearizability |
| Loop check skipped | 2 | 3 | Linearizability |
| Move lock released before the loop check | | 28 | Linearizability |
| Recovery of a one-round commit always commits | | 25 | fsck |
| Retry applied again | 5 | 5 | Applied twice |
| Overtaken lease grant accepted | 326 | 15 | Stale attributes |
| Timeout reported as not applied | 12 | 15 | Applied although it failed |
| Layout lease not revoked | 136 | 24 | Wrong length |
| Participant votes before its revocation | 66 | 28 | Linearizability |
| Coordinator finishes before its revocation | 25 | 233 | Linearizability |
| Attempt check skipped | 3 | 7696, then 60 | fsck: missing archive object, then missing chunks |
| Epoch fence ignored | 2588 | 1488 | fsck: missing chunks |

In the first run the last four were **missed** in 1,000 seeds at first, although the product had already passed 7,000. Random reads
almost never hit the few milliseconds between a commit and its revocation with a warm cache, and a fault of a whole link
also stops the retry that a late message should race with. Two additions closed the gap: other clients keep reading what
a call is changing, and a fault stalls single methods while the rest goes on. The epoch fence is still barely reached.

The second run showed that one early hit says little about a bug's rate. A read lease that never ends passed 10,000 seeds:
a deposed leader must answer a read that also races with a change. The monitor now checks the lease itself on every poll,
and 5 of 386 seeds fail. A skipped attempt check needs an old attempt's completion to arrive while a later one runs. A
new fault stalls renewals and completions together for longer than a claim, and 3 of 403 seeds fail.

## Where the checks were wrong

- The search hashed its pending set with the position as the seed. XXH3 folds the seed into a short input, so
  neighbouring states collided, and 3 seeds in 10,000 were reported as not linearizable.
- A `stat` shows the client's own buffered write on top of the version that the client last knew. The model first allowed
  only the current version below it, which close-to-open consistency does not promise.
- A client fails fast for a moment after its own isolation ends. Its calls now count as healthy 2 s later.
- Wiping an archive node "after the repairs" lost copies in 3 seeds of 1,000: fsck does not read the archive, so a
  flipped bit on the other node was still unknown. That is two losses at once. The run now waits for the scrubber.
- A dead client's request, stalled past the end of the faults, created a directory after the final cleanup. The run now
  waits until every delayed message has arrived.
- Files of 9 MiB together with watching readers made single seeds take minutes and 9 GB. Those seeds now make few calls.
- The `old_disk` model first required a stale leader to hold entries that a later term committed.
- The Lustre variant first deadlocked on a layout lock that a cancel had leaked, not on the cycle. Its test now checks
  who waits for which lock.

## Second reading of the changed checks

A model that wrote neither the product nor the checks compared each change with the promises.

| Change | Was the old check wrong? | Verdict |
| --- | --- | --- |
| A write at a fixed offset may be applied twice | No. A change is applied once. | **It hid a fault:** the repeat overwrote what another client had written and closed in between. Product fixed, check restored. |
| A rename gets 2 s for each attempt, 10 s in all | Stricter than the promise of 30 s, but it found real starvation. | Weaker, and wider than its cause. Files have 2 s again. For directories it stands, and the starvation is open: a fix must keep the move lock across the client's retry. |
| File I/O is bounded for each call | Yes: the promise is for each system call, not for open, transfer and close together. | Accepted. Stricter under faults, where the sum had three times the bound; looser without. |
| A buffered write may appear on an older version | For attributes, yes. | Too wide: it covered reads too. A read must now return committed bytes of its own interval, which is stricter than at first. |
| A client is exempt for 2 s after its fault | For errors, yes: a definite error is allowed. | Too wide: it dropped the 30 s bound too. That is back. |
| A restore may fail with `NO_SPACE` | Yes, with full disks. | Too wide: now only in a run that has filled a disk. |
| An archive may fail with `BUSY` | Yes: a file that keeps changing has no version to archive. | Too wide: now only if its content changed during the call. |
| The last phase waits for the scrubber | Yes: it destroyed both copies. | Accepted. |
| The last phase waits for delayed messages | Yes: an unanswered call may be applied late. | Accepted; the leak check is unchanged. |
| Large-file seeds make fewer calls | No check changed; the history took too much memory. | Accepted. Races on files of several chunks are now covered thinly. |

## Two campaigns of 100,000 seeds

Each took about two minutes on 24 machines of 8 cores. Neither is clean. Calls and faults are as `firn_sim` totals them.

| Commit | Seeds | Calls | Faults | Wrong answers | Unexpected errors | Over the bound for a healthy call |
| --- | --- | --- | --- | --- | --- | --- |
| e67016b | 2,000,001 to 2,100,000 | 86 million | 1.5 million | 2 | 1 | 14, up to 4.2 s |
| c2e704c | 3,000,001 to 3,100,000 | 86 million | 1.5 million | 0 | 1 | 21, up to 8.1 s |

- **Fixed between the two: stale attributes** (seeds 2045286 and 2093580). A response that was delayed for longer than its
  lease replaced newer attributes, whose lease was still valid. No revocation marks such a response as old, because an
  expired lease is not revoked. The cache now ignores it, and both seeds pass.
- The other failures are the subject of the next section.

## The slow calls

The 37 seeds of both campaigns that failed without a wrong answer all reproduced. Listing the elections during each slow
call showed the pattern: all but one had a planned change of leader in it. There were four causes.

**1. An unused session.** A leader's term ended while it opened a session. The client's repeat opened a second one, and
nobody ever attached the first, so the new leader waited a whole lease for it with every client alive (seed 3024070:
3.1 s). Eleven more seeds have such a repeat in their slow call. Further handovers started the wait again, up to 8.1 s.
`OpenSession` now has a request id, and a repeat gets the same session.

**2. A dead client and successive handovers** (seeds 2097539 and 3006882, the two errors). The earlier guess was right:
each new leader waits anew. Leader balancing already held back while a session was silent, but a leader that had to
leave its group did not. It now waits too, for at most 40 s, which outlasts the session. Handing the lease table over
would also work, but needs a message that carries it and a rule for clocks, to save a drain 30 s in a rare case.

**3. The directory-move lock**, behind most of the slow renames. The entry above calls its queue fair. **That was wrong.** There was no
queue: every waiter proposed its prepare again whenever the lock ended.

- A waiter timed out after 1 s and came back last. So did a call after `ENTRY_CHANGED` or a change of its coordinator.
- The waiters of a deposed coordinator still took the lock, one after the other, and each kept it for 200 to 400 ms
  until `Resolve` found out.
- The lock was held for 150 to 200 ms on 10 ms disks: through a serial walk to the root, the revocations after the
  decision, and all the intents of a move whose names had long changed. Twelve workers then need 2 s with no leader change
  at all (seed 3016330).

One seed in 5,000 is too rare to tune by, so `firn_sim --contended` draws only the worst case.

| Change, cumulative | Contended seeds that fail |
| --- | --- |
| None | 67 of 500, up to 8.4 s |
| Causes 1 and 2; a queue ordered by the start of the call, which drops deposed coordinators and proposes the next prepare right behind the release; release at the decision; `Resolve` after 50 ms for an awaited intent | 3 of 500 |
| Ancestors are collected while the call waits, and verified under the lock in one round | 5 of 1,500, up to 3.2 s |
| Both names are read under the lock before any intent; the age of a request is updated at every sending | 0 of 1,500 |
| The bound is 2 s for the whole call again, not for each attempt | 0 of 3,000 |

The steps within a row were not measured apart, and the third row's gain is within the noise. The order uses an age, not
a timestamp, because wall clocks differ by more than the queue is long. The first version set the age once for each
request, so a repeat to a new coordinator still came last (contended seed 818).

A retry at the head of the queue can still lose to the one move that ran while it looked up its names. So after a
second loss the lock stays free for that call, for at most 150 ms. Planning the move again on the server would save the
round trip, but the new plan may belong to another coordinator, and the mount must know which inode moved. Changes that
need no move lock (`mkdir`, `rmdir`, a rename within one directory) can still make a rename repeat, as they can for a file.

**4. A release of an open file** waits 700 ms for a late close, and began that wait again on each new leader (seed
3093759, the only one that survived the other fixes). The request's age now counts, down to one query of 250 ms.

With all four fixed, 26,000 new seeds passed on commit 84dc305 (the run was stopped to free
the machine). The old rate predicts about five failures in that many. Three unit tests, in `directory_move_test.cc` and
`leader_transfer_test.cc`, fail if the fix of cause 1, 2 or 3 is taken out. Cause 4 has no test of its own.

## 100,008 new seeds on 78ecc8b

Seeds 7,000,001 to 7,100,008, on 24 machines of 8 cores, in under 150 s. **Three failed.** None lost data or gave a wrong
answer. No check was changed for them.

| Seed | Symptom | Cause | State |
| --- | --- | --- | --- |
| 7014995 | Heap corruption | In the simulated disk: a pending sync used a store that the deletion of a replica had removed. The real store shares ownership with its sync | Fixed; the seed passes, and the trace hash of 20 others is the same |
| 7085735 | A restore failed with `NO_SPACE` | The fast tier was full: 384 KB in use, of which 177 KB was a dirty file that had just been written, and a restore of 197 KB, under a capacity of 500 KB. That refusal is documented. The scenario assumes that 100 typical files never fill the tier, but these files had grown to 40 times that size | See below |
| 7024419 | A rename was refused after 10 s with one metadata node isolated, which breaks A3 | Its lookup was sent to the leader five times. Each attempt timed out after 1 s, apparently behind changes of that name, and the client then spent 1 s on the isolated node. The real transport extends an attempt while the server reports progress, and the simulated one never does, so this may not occur outside the simulator. That is not confirmed | See below |

## The same seeds, three more times

Each fix shifts the traces, so each run was close to a new sample, and the first two found something else.

| Commit | Failed | Cause | Change |
| --- | --- | --- | --- |
| 78ecc8b | 7024419 | After each slow answer of the leader, the client tried the isolated node. Its acknowledgements went there too, which made the next answer slow | The router takes the replica that has failed least recently. The first version counted only timeouts; a second reader found that it could skip the leader forever |
| 78ecc8b | 7085735 | Appends filled the fast tier | The workload truncates a file that has grown by a tenth of the capacity. A second model doubts this: 207 of the 384 KB in use are not accounted for, and releasing them would have made room. Replayed below |
| 51e79a4 | 7013004 | The full-disk fault shrinks the disk, and 3.5 s after its end the shards still refused restores, apparently by that size | The run waits two capacity reports before its final reads. Second reading below |
| b391415 | 7019018, 7051400 | An archive completed with a copy on a draining node after that node's evacuation. When the other node was wiped, nobody asked the drained one, and the copy was never rebuilt (read from the first seed's trace; the second has the same log lines) | Repairs ask drained nodes last |
| bc7e670 | None of 100,008 | | |

About two failures in 100,000 seeds were new each time, so one clean run does not show that none is left.

All 27 planted bugs were caught on 78ecc8b, in 21 minutes with 4 jobs.

## Replays of the two seeds that changed the test

A reader who wrote neither change replayed both seeds on the commits where they had failed.

**Seed 7085735 on 78ecc8b: no tiering fault.** At the refusal, 100.94 s into the run:

| File | Resident bytes | State |
| --- | --- | --- |
| 1:3 | 177,426 | Dirty, and open in seven reads |
| 1:4 | 206,541 | Dirty, and open since 95.84 s in a read that the workload keeps open. These are the missing 207 KB |
| 2:3 | 5,634 | Written on top of the released data whose restore needs 197,041 |
| Free | 110,399 | Of 500,000 |

The policy never releases an open file, so nothing could be freed for 3 s, and the refusal is the documented one. With the
check disabled, the reader closes 1:4 at 101.77 s and the policy has archived and released it by 102.99 s. So
`LimitFileGrowth` stays. The check is unchanged: without a full disk, no restore may fail with `NO_SPACE`. The price is
that seeds now come near a configured capacity less often; `test_tiering.py` and `space_allocator_test.cc` cover that.

**Seed 7013004 on 51e79a4: the cause was right, but the wait was too wide.** A mover reported a capacity of 1,811 bytes at
103.34 s, the disk regrew at 103.52 s, and a restore was refused at 107.06 s, before the next report was due. That delay
of 5 s is now in the docs. But the wait followed a full disk of any role, also with a configured capacity. So it gave 10 s
more to every other recovery from a full disk, such as a metadata node's, and was less strict than before. It now follows
only a full data disk in a run that measures its capacity. Those runs still have the 10 s.

## 100,000 new seeds on 4583fb5

Seeds 8,000,001 to 8,100,000, on 10 machines of 8 cores, in 325 s: 87 million calls and 1.5 million faults. **One failed,
with a wrong answer.** In seed 8001893 a stat gave the size 7,564, which the file never had. An earlier stat's response, with
the size 3,439, had been overtaken by a truncate to 157. It reset the size that the client's writer knew, and a buffered append of
4,125 bytes was added to that. The data was right, since the shard places an append. The writer now ignores attributes with
an older `data_version` than it has seen. `DelayedAttributesDoNotChangeTheSizeAfterABufferedAppend` fails without that.

## 100,000 new seeds on aefb571

Seeds 9,000,001 to 9,100,000 **all passed**, in 350 s on the same number of machines: 88 million calls and 1.4 million faults.
The 11 planted bugs in files that had changed since 78ecc8b were each caught within 55 seeds. The other 16 were not run.

**A gap.** A client that ignores the end of its session lease passes 1,000 seeds, because no scenario changes
`session_lease_duration`. With that at 250 ms and `lease_duration` at 3 s, the bug fails 7 of 1,000 seeds and the real code passes 3,000.
`DrawConfig` should draw that value. It does not yet, because a new draw changes every seed, and the run above could not be repeated.
