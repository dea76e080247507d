# A lock outlived its holder while no data node answered

- **Found by:** a model's reading of the code; an independent model-written test reproduced it.
- **Shown by:** A holder with buffered writes was killed while the data nodes were paused. Another mount had not got the lock after 75 s.
- **Cause:** An unlock waits for the file's writes without a deadline.
- **Fix:** 30 s after a holder has closed the file, writes that no data node accepts are discarded, as those of a cut-off host are.
- **Cost:** Those writes were stored after the outage before. Their `close` has failed by then, and other descriptors get the error.
- **Test:** `LockTest.LockOfAClosedFileEndsWithoutDataNodes`, `test_lock_ends_with_its_holder_while_the_data_nodes_are_paused`.
