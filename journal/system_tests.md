# System tests: faults from outside

2027-01-07. The tests use the release binary and inject faults from outside it, so what passes is what ships.

**A hung mount must not hang the suite.** pytest's timeout is a signal, and a request that a FUSE daemon has accepted
ignores signals. A watchdog thread kills the cluster and force-unmounts, which aborts the connection.

**Partitions on loopback.** A packet filter cannot match a PID, and dropping a server's port leaves its outgoing
connections alive. The victim is started under its own group id, which nftables can match (`meta skgid`), in a private
network namespace. The test checks the rule's counter, so a rule that matches nothing fails instead of passing.

**Faults last 12 s** because calls may take 10 s: a system that merely waits for the process to return fails.

**Slow drives only for the restore.** Archiving writes two copies and reads both back, four times the restore's bytes.
Tests archive on fast drives and restart the cluster with slow ones.

**The tests were tested first.** Before Firn ran, the POSIX tests ran against ext4, where all that need neither shards
nor the `firn` command passed. The benchmark's checks are tested by tampering with a local directory.
