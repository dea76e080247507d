# A reopened file kept its old quota limit

**Found by** a model's independent test of access control and quotas.

**How it showed.** A file was opened again at once, after another had used the quota. All writes succeeded, `close` gave `EDQUOT`,
and the part that fitted was discarded too.

**Cause.** The open was served from the cache, with the size limit of the earlier one.

**Fix.** An open for writing asks the shard if the file has a limit.

**Cost.** One request for such an open.

**Test.** `test_write_errors.py::test_reopened_file_has_the_current_quota_limit`.
