# An `O_SYNC` append returned before its commit

**Found by** a model's independent test of the mount.

**How it showed.** A `writev` of a short header and about 2 MiB lost its last MiB when the mount was killed after the call.

**Cause.** The first request seemed too short to be a part, so the second took the length of the whole call for the remaining one,
and the last request was taken for incomplete.

**Fix.** The length is read at the first request of every call that may be split; see [split appends](split-appends.md). A
request that is too short to be followed by another ends the append, whatever the length says.

**Cost.** As there.

**Test.** `test_whole_appends.py::test_synchronous_writev_with_a_short_first_request_is_committed`.
