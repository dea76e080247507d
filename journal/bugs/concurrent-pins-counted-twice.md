# Two commands that pinned the same files were both refused

**Found by** a model's independent test of the core.

**Symptom.** Two commands pinned one tree of 24 MiB at once, under a limit of 25 MiB. Both failed, and half of the files stayed unpinned.

**Cause.** A shard reported each request in flight with all its bytes, also those that another request named or had pinned by then.

**Fix.** A reservation keeps its FIDs, and each report counts a file once for each user and once in the total.

**Cost.** Each report reads the inodes of the requests in flight.

**Test.** `test_concurrent_pins.py`
