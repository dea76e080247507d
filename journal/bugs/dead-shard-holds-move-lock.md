# A directory move that needed a dead shard failed the moves on all others

**Found by** a model's reading, and reproduced with three mounts that each moved a directory below an ancestor on a dead shard.

**Symptom.** A fourth mount's move within a healthy shard gave `ETIMEDOUT`.

**Cause.** Each attempt took the directory-move lock, and then waited 5 s for the ancestor's shard.

**Fix.** A move asks for the lock only once the ancestors and the shards of its steps have answered. A retry with a ticket does not wait for
that, because its reservation lasts only 150 ms.

**Cost.** A move reads the ancestors before it waits for the lock, instead of during that wait. Not measured.

## The holder's shard loses its majority

**Symptom.** All directory moves failed until that shard returned, because nobody else knows whether it has decided.

**Fix.** The lock names the directory that moves, and is exclusive for only 2 s. A later lock then coexists with it and is told that directory. Its loop check
fails with a retryable error if that directory is the target or above it. Of the moves that would form a loop, the one with the last lock either reads the result
of each of the others or reaches one of their directories, so no clock is involved.

A slow holder can now read the result of a later move. So the walk uses `GetParent`, which carries a backup's markers. Unlike `GetInode` it waits for
no intent on a name in the ancestor, such as one of the dead shard.

**Option not taken.** Ending the lock after a timeout. The absence of loops would rest on clock rates, and a loop detaches a whole tree.

**Left.** The kernel serializes one mount's renames across directories. A lock that an earlier version has stored names no directory, and stays exclusive.

**Cost.** 9 bytes in the lock's log entry.

**Tests.** `test_moves_beside_outage.py`, and `DirectoryMoveTest.UndecidedMoveStopsOnlyMovesBelowItsDirectory`.
With the 2 s set to 1 ms, 800 seeds of the simulator showed no loop and no wrong answer of a rename.
