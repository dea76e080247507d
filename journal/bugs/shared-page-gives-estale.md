# Open: two healthy mounts that share a page can get ESTALE

- **Found by:** an independent model-written test of the fix for [outdated dirty pages](../outdated-dirty-pages.md).
- **Shown by:** Two mounts stored to different bytes of two pages, and called `msync`. About 1% of the calls failed at
  first, and 2 of 6,000 once the leader judged each change at the writeback's arrival. No store was lost.
- **Cause (from reading):** `OutdatedPageWaiter` skips a mount whose own change is waiting, to avoid a cycle. A store
  can then follow the other mount's returned change in the old page, and nothing shows which bytes it has touched.
- **Proposed fix:** Acknowledge a revocation only once the invalidation has locked each changed page.
- **Test:** `test_stores_to_different_bytes_of_a_page_succeed`.
