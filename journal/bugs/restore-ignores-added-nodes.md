# After the loss of all disks, a restore ignored added archive nodes

**Found by** an independent model-written test of the operator's tools.

**Symptom.** The restore reported 12 of 12 files as lost and removed their names, although the added nodes had recovered all copies from their back ends. With a removed node it exited with 75.

**Cause.** Only the nodes stored the cluster map. Without it they computed the initial map, which has no added node or shard.

**Fix.** The manifest has the map. A restore uses it unless a node has a map that can follow it, and adds each node of `firn.toml` that the result lacks. It refuses while an archive node has copies of a shard that the cluster lacks.
Addresses come from `firn.toml`; the first version took the backup's, which an independent test with replaced machines found.
The feature level is not restored, because the nodes may run an earlier program; `firn upgrade finalize` raises it as before.

**Cost.** A node that was drained after the backup is active again.

**Test.** `test_site_loss.py`.
