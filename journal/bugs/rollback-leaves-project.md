# After a rollback of one shard, its part of a tree stayed outside the project

**Found by** an independent model-written test of the operator's tools.

**Symptom.** A shard returned to before `quota set --project`. Its subdirectory then counted for no project, and 100 creates passed a limit of 20. Repeating `quota set` changed nothing.

**Cause.** The other shard had finished the propagation, so no record was left that would repeat it.

**Fix.** Once the shards serve, `accept-history` compares each inode's project with its directories', and has the shard of each that differs inherit it again.

**Cost.** One more scan of all shards, and two if any project exists. The shards serve meanwhile, so the limit can be exceeded until the command ends.

**Test.** `test_partial_rollback.py::test_tree_on_the_rolled_back_shard_joins_its_project_again`.
