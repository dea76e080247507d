# A store on a slow mount was partly dropped

**Found by** an independent model-written test of a limit in the manual.

**Symptom.** Another mount wrote "2999" over "1000", and a mapping on a slow mount then stored "3000". `msync` succeeded, and the file had "3999".

**Cause.** The shard does not wait for a slow mount, so the store went to the old page, and its zeros equalled the snapshot.

**Fix and cost.** The writeback fails with `ESTALE` if an overlapping change has returned before it; see [the design](../outdated-dirty-pages.md).

**Test.** `test_store_on_a_paused_mount_is_kept_or_fails`.
