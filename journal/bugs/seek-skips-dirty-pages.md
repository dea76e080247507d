# `SEEK_DATA` skipped dirty pages

**Found by** a model's reading of the waits whose timeout is ignored.

**Symptom.** If a mapping's dirty pages took over 5 s to write back, `lseek` reported them as holes. After 2.5 s, `stat` could report no blocks.

**Fix.** After the timeout, the whole file counts as data.

**Still open.** `utimensat` also goes on after 2.5 s, and the remaining writebacks then replace its mtime.

**Test.** `test_holes_with_dirty_pages.py`.
