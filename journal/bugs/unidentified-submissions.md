# An io_uring append landed beyond a truncated end

**Found by** models' independent tests of the recorded limits and of the clients.

**How it showed.** After another mount's `truncate`, a record with `RWF_APPEND` followed 8,192 zeros. An `O_DSYNC` append of 3 MiB was
split by another mount's, and a plain overwrite at a former size got `ESTALE`.

**Cause.** The mount knew neither the flags nor the length of a request of io_uring or AIO.

**Fix.** It reads the submission queue or the control blocks, and takes the entry of this file whose buffer begins with the request's
data. Entries can be outdated or overwritten, so with no match, or with matches that differ, the write stays unidentified.

Refusing every unidentified write beyond the end was rejected: `program >log` would fail after each log rotation.

**Cost.** Each such write at the end of a shared file reads the caller's `maps` and queue. Not measured.

**Test.** `test_submitted_writes.py`, and `test_large_synchronous_append_is_not_split` and
`test_closed_record_of_another_mount_can_be_overwritten` in `test_asynchronous_io.py`.

## Hidden callers

A caller outside the mount's PID namespace shows nothing, so its flagged append was still stored at the kernel's former size.

| Option | Outcome |
| --- | --- |
| Refuse each write at a kernel's size that is beyond the end | `program >log` gets `ESTALE` after each rotation. Kept for a mount that has stalled |
| Lower the kernel's size after the truncation | A busy writer is in that window nearly every time |
| Let a revocation wait for that | The mount's read of the new size waits for the same revocation |
| Hold the inode's lock across the truncation | Chosen. Each write is then wholly before it, or sees the new size. The others were compared on paper |

**Cost.** Once a hidden caller has opened any file for writing without `O_APPEND`, other mounts' truncations of that mount's open files take
a poll and a request longer, or up to 3 s if it is paused. Not measured.

**Tests.** `test_append_of_a_hidden_caller_follows_a_truncation_by_another_mount`; `test_busy_writer_follows_truncations_by_another_mount`
and the test after it in `test_hidden_writes.py`.
