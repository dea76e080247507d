# A full archive node with busy drives never freed purged space

**Found by** a model, which tried a documented limit on the real programs.

**How it showed.** A node with two drives was full, and 90% of its copies were purged. While seven readers kept restoring files, it freed nothing in 90 s.

**Cause.** A repack got only drives that had been idle for some time.

**Fix.** With under 1% of its disk available, a node's repack queues for drives as a retirement does. It keeps its right to the disk's reserve. A node that
has space still repacks only on idle drives, because nobody needs those bytes yet.

**Cost.** On a full node, a restore can wait for a batch of 4 s and its mounts.

**Test.** `test_background_starvation.py::test_full_archive_node_repacks_while_its_drives_are_never_idle`.
