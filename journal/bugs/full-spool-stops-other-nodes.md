# One full spool stopped the archives of three nodes

- **Found by:** an independent model-written test of the back ends.
- **Shown by:** One of three back ends was down until its spool was full. No further file was archived, although the
  other two nodes had space.
- **Cause:** The node reported the space of an empty spool, so the scheduler kept choosing it.
- **Fix:** A node with a full spool reports that it fails writes, which the scheduler already avoids.
- **Cost:** None.
- **Test:** `test_archives_use_the_other_nodes_while_one_spool_is_full`.
