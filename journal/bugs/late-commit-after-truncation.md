# A paused mount's buffer survived another mount's truncation

**Found by** a model's independent test of the mount.

**How it showed.** A line that a mount had appended before a pause of 2 s followed the content of another mount's `echo new >file`. After a
pause of 34 s, a buffered write to a new file undid `: >file`.

**Cause.** A buffered append named no base version. A truncation to the present size raised the version only while the shard knew of another
writer, which it forgets with the session.

**Fix.** An append has a base too, and only a truncation overtakes it. A truncation to the present size raises the version, unless the
file is clean, archived and not empty.

**Cost.** If the shard has lost the history, as after the end of the session, any change by another mount now refuses buffered appends
with `ESTALE`. A truncation that changes nothing restarts a running archive.

That exception was [closed later](expired-buffer-survives-truncation.md).

**Tests.** `test_mapping_coherence.py::test_buffered_write_does_not_survive_a_later_truncation`, `test_late_commits.py`.
