# A restore worked from an old cluster map

**Found by** a model's independent test of the operator's tools.

**How it showed.** A restore that started before the storage nodes exited with 0, but dropped the files on added archive
nodes and skipped added shards.

**Cause.** Group 0 on empty disks calls the initial map the latest, and the command fetched the map once.

**Fix.** `FindNewestMap` asks every storage node of the newest map found so far, and those of the configuration that it
lacks, until that set is stable. Each shard answers `GetRecoveryStatus` only when it has that map and all those nodes have
reported, and `VerifyFiles` carries the version. `accept-history` shares these steps through `RecoveryRun`.

**Cost.** `accept-history` now needs all data and archive nodes, as a restore does.

**Test.** `test_restore_sequences.py::test_restore_waits_for_the_storage_nodes_that_know_added_nodes_and_shards`
