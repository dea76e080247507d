# Prefetching skipped the files of other shards

**Found by** a model's independent test of the core.

**Symptom.** In a directory whose files were created in eight others, only every eighth was prefetched.

**Cause.** A mutation has files of one shard, and the mount dropped the rest.

**Fix.** It sends one mutation to each shard.

**Cost.** None.

**Test.** `test_prefetch_of_moved_files.py`
