# A drain relied on a copy whose volume was gone

**Found by** a model's independent reading of the repairer, and then shown on a cluster.

**Symptom.** An archive node was drained, put in use again, and lost a volume. The drain and the removal of another node then succeeded, and left one copy.

**Cause.** A takeover reported a copy that its catalog still had, without a look at the volume.

**Fix.** Each repair first checks its catalogued copies as a release does.

**Cost.** One `stat` for each volume in such a batch.

**Test.** `test_surplus_copies.py`
