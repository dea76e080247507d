# A backup during a project move left part of the tree outside

**Found by** a model's independent test of backups, with a delay of 30 ms to one metadata node.

**Cause.** The move of a tree is no transaction, so it was outside the consistent cut. A parent's cursor could be in the backup without its child's
change, or the reverse.

**Fix.** A leader proposes neither between learning of a backup and taking its snapshot. Before that no shard has a snapshot, and afterwards the
command is not in its own.

**Cost.** Project moves pause for that time, or until an abandoned backup expires.

**Test.** `test_project_move_ends_after_a_restore`.
