# A directory move that needed a dead shard failed the moves on all others

**Found by** a model's reading, and reproduced with three mounts that each moved a directory below an ancestor on a dead shard.

**Symptom.** A fourth mount's move within a healthy shard gave `ETIMEDOUT`.

**Cause.** Each attempt took the directory-move lock, and then waited 5 s for the ancestor's shard.

**Fix.** A move asks for the lock only once the ancestors and the shards of its steps have answered. A retry with a ticket does not wait for
that, because its reservation lasts only 150 ms.

**Left.** A shard that fails after that check delays other moves for up to 5 s, or until a call with a ticket ends. If the coordinating shard loses its majority
while it holds the lock, all moves wait for it: nobody else knows whether it has decided. The kernel also serializes one mount's renames across directories.

**Option not taken.** Shard 1 could end such a lock after twice a transaction's timeout. A later loop check would then have to wait for a decision that is proposed but not
committed, and no coordinator could propose one late. The absence of loops would rest on clock rates, and a loop detaches a whole tree. Not built.

**Cost.** A move reads the ancestors before it waits for the lock, instead of during that wait. Not measured.

**Test.** `test_moves_beside_outage.py`. Its last test is an expected failure.
