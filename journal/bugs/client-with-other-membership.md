# A client with other initial nodes lost writes, and made partial backups

**Found by** a model's independent test of the operator's tools.

**Symptom.** A mount whose configuration lacked three of six data nodes closed 200 files without an error, and 12 were unreadable
elsewhere. `backup create` with too low a `shard_count` left shards out and exited with 0.

**Cause.** Each process derives version 0 of the cluster map from its own file. Only servers compared those values with anything:
the stamp of their data directory.

**Fix.** The hello carries a hash of the same values, and both ends refuse another. Sending version 0 from the servers instead
would leave a window in which a client acts on its own map.

**Cost.** 8 bytes in the hello. A client's file must list all initial servers; one that listed only some worked by luck, or once
the map had changed.

**Tests.** `test_mount_with_other_initial_nodes_is_refused_or_loses_nothing` and
`test_backup_with_other_shard_count_is_refused_or_complete` in `test_operator_procedures.py`.
