# A failed direct write removed another mount's data

**Found by** a model's independent test of the mount.

**How it showed.** An `O_DIRECT` write from a mapping of a released file succeeded, and another rank's fsynced block was gone. For a caller that
the mount cannot see, the opposite happened: any `ftruncate` after a failed write got `EIO`.

**Cause.** After a failed direct write the kernel truncates the file to its cached size. The mount refused that only after a `WRITE` request had
failed, but a fault in the buffer ends the write before any request.

**Fix.** The mount inspects the caller of each truncation through a descriptor to the kernel's size. Unless that is in `ftruncate`, the size is left
as it is, and the request fails if the shard's size differs. A caller that cannot be inspected is suspected only if the file has had a direct writer.

**Cost.** One read of `/proc` for such a truncation. A hidden caller's real `ftruncate` to an outdated size of a file with direct writers gets `ESTALE` once.

**Tests.** `test_mapping_conflicts.py::test_direct_write_that_faults_does_not_truncate` and
`test_asynchronous_io.py::test_file_can_be_truncated_after_a_failed_write`.
