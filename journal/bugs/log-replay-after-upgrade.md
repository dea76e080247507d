# An upgrade replayed an earlier build's log with other results

**Found by** a model's independent test of the operator's tools.

**Symptom.** After a clean stop of commit 1342da0 and an upgrade, closed files were empty, or a shard was halted.

**Cause.** A stop flushes no store, so a start applies the log again. Later changes to the effect of commands were tied to `COMMAND_VERSION_FORMAT_3`, which
that build already wrote, or to no version. A truncation of an empty file now raised the version, so the next commit counted as overtaken. A `fallocate` raised the
layout's generation, so a logged compaction failed although its sources were deleted.

**Fix.** `COMMAND_VERSION_FORMAT_3_REVISED` covers each such change. They were found in the difference of the state machine's source, and checked by
comparing all records of the shards before and after an upgrade, under a random load.

**Cost.** None. The logs of the unreleased builds in between replay as those of 1342da0.

**Test.** `test_log_replay_after_upgrade.py`
