# `link` gave `EXDEV`, and `rename` `EDQUOT`, within one project

**Found by** a model's independent test of the core, just after the move of a tree into the project.

**Cause.** The checks compare the stored projects of the two directories, which follow such a move in the background.

**Fix.** Before the client returns either error, it walks from both directories up to their projects, has the shards update each directory on the way that lags, and repeats the
call. Waiting for the background work instead would fail the call in a large tree.

**Cost.** A refused call reads all those ancestors, and so needs their shards. Clients may now call `InheritProject`, which only does early what the shard would do.

**Test.** `test_rename_and_link_within_a_moved_tree_succeed`.
