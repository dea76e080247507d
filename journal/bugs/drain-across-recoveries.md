# A drain that had waited for the quarantine ended without moving its copies

**Found by** a model's independent test of the operator's tools.

**Symptom.** Archive nodes were drained under the wrong history, and waited for their quarantine. After the right disks had returned, the drain and the removal
succeeded within 2 s, and the files gave `EIO`.

**Cause.** The other nodes had found nothing to move under the wrong history, and that report stayed valid.

**Fix.** When a leaving node stops retaining items, the planner raises `archive_placement_version` in the same change of the map, so only a search that
starts later counts. Resetting the report on the other nodes was rejected, because their heartbeats can arrive after the leaving node's.

**Cost.** One more search in such a drain.

**Test.** `test_drain_across_recoveries.py`
