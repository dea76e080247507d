# `firn cluster`: processes without a supervisor

2027-01-07. Tests kill, pause and restart single processes, and start many clusters at once. Nothing may restart a
process by itself, so there is no supervisor, and each command finds the state in `/proc`.

**Identity.** A pid file also holds the boot id and the process's start time, so a reused pid is never signalled.

**A killed process is not gone.** After kill(2) returns, a process can still be in state R, and its first thread can be a
zombie while the others hold the port and the directory's lock. `start` right after a kill would then either do nothing
or fail to bind. A process with SIGKILL pending, or a zombie with other threads, therefore counts as exiting: `status`
shows no pid, and `start` waits for it.

**A killed mount may never exit.** Its thread can be in a kernel invalidation that waits for one of the mount's own
requests. The first version waited for the exit and then unmounted. It now aborts the FUSE connection first.

**Ports.** Binding port 0 gives an ephemeral port, which any outgoing connection can take while its node is down. A random
address in 127.0.0.0/8 for each cluster would avoid all collisions, but scripts assume 127.0.0.1. So a cluster takes a
random block of 16 ports below the ephemeral range, and only a block that is entirely free: one running node protects its
stopped neighbours. An abstract Unix socket locks the block between the check and the bind. A cluster that is completely
down can lose its block, and then takes another, because no data directory stores an address.

**Readiness** is a byte on an inherited pipe, so a process that fails to start is noticed at once, with the end of its
log. `up` took 0.5 to 0.7 s for a new default cluster, and `down` 0.05 s without mounts.

**Changed options restart everything.** Two processes with different lease durations would break the lease protocol.
