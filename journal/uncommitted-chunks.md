# Uncommitted chunks in a drain

## The problem

Data nodes repair and move the chunks that a shard names. A chunk between its upload and its commit is in no inventory. Only its holders kept the old
placement alive, by reporting it as misplaced, and they do not if they are silent for 5 s or have it in quarantine. Its commit then named a chunk that only
removed nodes had.

| Option | Outcome |
| --- | --- |
| Fence a chunk when it enters quarantine | Tried. The fence is a change of the history, so after an unnoticed rollback the right disks no longer started (`ChunksOfAnUnnoticedRollbackAreQuarantined`). It also misses silent nodes. |
| Fence all write epochs of the shard | Rejected. It restarts each running restore at each drain, and a writer with a new epoch and an old map passes it. |
| The leader compares a commit with its own map | Rejected. Its map may lag, and a commit just before the drop would have its chunk on no remaining node. |
| A commit names its placement version, and the log has a fence (chosen) | Exact, and only writers that began under a dropped placement store their data again. |

## The design

Once all nodes have settled, the map sets `fenced_placement_version`. Each data node has every shard log it, follows the chunk events up to that entry, finishes the
repairs that they cause, and reports that. Only then are the earlier placements dropped. Live nodes still delay the settling for a running restore, so a planned drain
normally restarts none. It needs feature level 10, and adds a round of heartbeats to each change of the placement.

Disks can also be replaced one after another without a new placement, and nobody repairs a restore's chunks meanwhile. Letting the holders ask their peers for repairs would
lag behind `0 to repair`. Instead the mover reads one block of each chunk that it stored over 3 s earlier, before it completes, and starts again if one is gone.
A mount's chunks are fenced after 15 s, unless a cold start has put them into quarantine. So the leader also refuses a chunk whose epoch is older than the committing session.
