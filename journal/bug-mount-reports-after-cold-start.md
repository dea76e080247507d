# A rolled-back shard served before a running mount had reported

**Found by** the test suite, once.

**Symptom.** A shard on old disks served for about 40 ms, and then halted on the report of a mount.

**Cause.** A cold start gave the mounts 1 s. This one reported after 1.05 s, and its session had not attached either. A mount that has found all nodes down
waits for backoffs of 100 and 200 ms, and probes a node only every 500 ms, which left no margin. Which delays added up here was not traced.

**Fix.** The timeout is 1.5 s. With 2 s, the first call exceeded its bound of 2 s in 7 of 300 simulator seeds.
A mount that is later still halts the shard only afterwards; waiting for every session would let a dead mount delay each cold start by 30 s.

**Cost.** 0.5 s at each cold start.

**Test.** `test_disks_that_lack_only_a_change_that_no_storage_node_has_seen_halt_the_shard`, which shows it only rarely.
