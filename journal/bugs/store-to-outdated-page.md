# A store to an outdated page was dropped

**Found by** a model's independent test of mappings, without any fault.

**Symptom.** A mapping had a dirty page. Another mount wrote "2999" over "1000" in a later page, the mapping then stored "3000", and the file had "3999".
With a dirty last page, bytes that another mount had appended gave SIGBUS.

**Cause.** The invalidation of all pages stopped at the dirty one, whose writeback waited for the other mount's change, which waited for the acknowledgement. The
mount acknowledged after 50 ms. Its later pages kept the old bytes, and a writeback omits the bytes that equal the page's snapshot.

**Fix.** The revocation names up to 8 changed ranges, and the mount drops their pages separately before it acknowledges. Until all pages are gone, it asks
the shard to announce further changes too.

That does not reach the pages after a dirty one in the same range, nor the size, which is raised only after the last page is gone. So the acknowledgement also
says whether any of those is outdated. The change then becomes visible, which lets the writeback end, and the shard holds back only the writer's reply
until the mount has caught up.

**Failed attempt.** Each acknowledgement first judged the size by its own revocation. That of a layout lease has no size, and cancelled the wait.

**Rejected on paper.** Raising the size first: `sendfile` would copy the last page's padding as data. Answering the writeback before its commit: `munmap`
would return before other mounts could see the stores.

**Still open.** The reply waits at most 5 s, and not for a slow mount or for one whose own change of the file is waiting for others.

**A store between a truncation and an extension** gave SIGBUS for up to 50 ms. The mount's resize ran until its dirty page was written back, and the raise of the size queued
behind it. The first guess, from reading, was that the writeback waited for the append's reservation. Giving the announced size to a running resize was built, and did not help.
A trace of the shard then showed no reservation: the writeback's own reply was waiting for a third mount's pages, so the append skipped that session to avoid a cycle.
Now an extension has priority. It skips only sessions with a delayed extension, and other changes stop waiting for a session that has one.

**Cost.** One or two more invalidations for each range, on mounts that have the file open with `O_RDWR` and have cached pages. A write waits for the writeback of
other mounts' dirty pages that it changes or extends.

**Tests.** `test_store_replaces_an_earlier_write_of_another_mount`, `test_outdated_pages.py` and `test_mapping_of_a_growing_file.py`.
