# Architecture: the first decisions

2027-01-07. Taken before any code ran, from a first design and measurements of FUSE and of this hardware. Each says what it replaces.

**Own coroutine types instead of Asio's.** The simulator must be able to crash a node at any suspension point. `Task`
is destroyed with its owner, and every awaiter deregisters in its destructor, so "crash" and "the Raft term ended" are
both just a destructor. Asio is used only below the `EventLoop`, `Network` and `Disk` interfaces.

**A connection belongs to the event loop that owns the shard.** A wakeup across cores costs about 45 us on this machine,
more than a lookup. The lane key travels with the connection, so a request is read, served and answered on one thread.

**Commands are replicated, not their effects.** Every replica evaluates the operation at apply time. The leader needs
no speculative state and no lock while an entry replicates. The price: followers repeat the reads.

**Sessions are per shard, not in a group 0.** Exactly-once replies, leases and handles all belong to one shard, and a
new leader needs the list of its own sessions to end its grace period early. A global session table would put a second
Raft group on the failover path. The cluster map is a configuration file until membership can change.

**No server-to-client push.** Revocations answer a long poll that is also the keepalive. The RPC layer stays
request/response, and clients listen on no port.

**The highest shard coordinates a cross-shard change.** It takes its keys last, so its prepare, its commit and the
decision are one log entry: two log rounds before the reply instead of four. It tells the participants only after its
own revocations have been acknowledged, which keeps "both names or neither" invisible.

**A layout is a base and an overlay.** The first design had extents that point into archive copies. Since an archive of a
partly released file restores it first, a file never refers to more than one archive object, always at the identity
offset. So one number, `released_length`, describes the base, and a released stub has no extent records at all.

**The temporary file's chunks carry the real FID.** With the temporary inode's own FID in the chunk ids, the swap would
leave chunks whose id names a dead inode, and garbage collection by FID would need a forwarding table. They carry the
target's FID and the claim's log index as their epoch instead.

**Write epochs are log indexes.** Every reply carries one, so a writer needs no extra request, and the fence is one
number in the inode.

**Data nodes pull.** A shard logs which chunks became referenced or unreferenced, and data nodes follow that log. The
same stream drives deletion and repair, and no metadata server calls a data node.
