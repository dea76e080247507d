# Recorded waits that were tried again

2027-01-09, on one machine with 32 cores and a load average near 100.

| Record | Result |
| --- | --- |
| One fault near saturation made a call take 17.6 s, against the 10 s of guarantee A2 | Not reproduced, and not fixed. With one shard, 500 clients with 8 calls each and a paused leader, the slowest call took 3.1 s at 90% of the measured rate and 3.0 s at 300%. None failed. The recorded run had a successor on a slower host, which could not serve the offered load. That was not tried |
| An open for writing went on after a timer of 2 s | It now waits up to 5 s for the recall, and the shard's log refuses a commit that another mount's change has overtaken |
| A write to a full tier holds its file's lock for 8 s | It is no cycle, because freeing space needs no kernel lock. Unlinks now bypass that lock: the slowest call beside such writers took 1.2 s |
| A cached write beside a held page fill, a cycle that split appends | The reproductions now show no split append. The wait still goes against the lock order, and so is one of the try-locks in `order-of-waits.md` |

The repeated transfers of a replica and the repack that never ran were real: see `bugs/checkpoint-repeats.md` and `bugs/full-node-never-repacks.md`.

The lease test in `test_many_clients.py` failed its precondition under load, because clients that count as slow get no leases. It now repeats the opens of the
live files until the leases exist. Its limits are unchanged.
