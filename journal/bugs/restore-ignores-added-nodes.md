# After the loss of all disks, a restore ignored added archive nodes

**Found by** an independent model-written test of the operator's tools.

**Symptom.** The restore reported 12 of 12 files as lost and removed their names, although the added nodes had recovered all copies from their back ends. With a removed node it exited with 75.

**Cause.** Only the nodes stored the cluster map. Without it they computed the initial map, which has no added node or shard.

**Fix.** The manifest has the map. A restore uses it unless a node has a map that can follow it, and then adds and removes nodes as `firn.toml` says. It refuses while an archive node has copies of a shard that the cluster lacks.
Addresses come from `firn.toml`. The first version ignored its removals, so a restore without a backup, or with one of 0.4.0, still waited for a removed node.
The feature level is not restored, because the nodes may run an earlier program; `firn upgrade finalize` raises it as before.

**Cost.** A node that was drained after the backup is active again.

**Test.** `test_site_loss.py`.
