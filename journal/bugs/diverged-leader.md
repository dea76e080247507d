# A leader that lacked one record spread the damage

**Found by** an independent model-written test of suspected losses, with records removed from a stopped replica.

**How it showed.** The leader lacked a name, and a program created it again. Only the leader allocated a FID, so later files got each other's content and the shard halted.
A lost extent of a sparse file was archived as zeros. A chunk of a lost inode was destroyed if `purge_delay` was shorter than a pass of the state checks.

**Cause.** Each replica decided an entry's outcome alone, and the leader's reads were trusted until a state check reached them, which takes hours on a large shard.

**Fix.** A majority confirms each outcome before the reply, and each read before an irreversible step. After a start, it confirms all reads until a fast pass has ended. See `../outcome-comparison.md`.
Two steps also dereferenced an inode that a diverged store can lack. They now abort with the marker that gets the replica rebuilt.

**Cost.** A round trip without a write in each change, from feature level 10 on. Two replicas whose outcomes differ stop the shard while the third is down.

**What remains.** A leader that loses a record after its first pass answers reads of it wrongly until an entry or a check meets it. Confirming every read would give each `stat` the cost of a commit.
`test_read_finds_a_record_that_only_a_verified_leader_has_lost` shows it.

**Tests.** `tests/unit/raft/divergence_test.cc` and `tests/unit/mover/diverged_leader_test.cc`.
