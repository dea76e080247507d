# The network

2027-01-07. Same machine and method as [event_loop.md](event_loop.md).

| One connection on loopback, with TLS | |
| --- | --- |
| Echo of 100 bytes, one in flight | p50 27 us, p99 85 us |
| The same, 256 in flight | 545,000-720,000 a second |
| 4 MiB requests, 4 in flight | 1.08-1.13 GB/s; 0.43 GB/s under `perf` at a load average of 29 |
| 3,000 clients connect at once from one thread | 1.1 ms each |
| Memory of an idle connection, both ends together | 41 KB |

**OpenSSL works on memory.** A custom BIO reads from a per-thread buffer and appends to one string, so a system call
moves up to 256 KiB and an idle connection holds no buffer. Frames queued in one iteration share a record and a `send`.

**Bulk transfer missed its aim** of well over 1 GB/s. AES-GCM alone runs at 2.4 GB/s on this machine
(`openssl speed`), and the profile is 40% cipher, 30% kernel and 25% `memmove`. Removing every copy would reach about
1.5 GB/s. More needs several connections on several threads; data nodes have one lane today.

**Handshakes run on their own threads.** One costs as much as 700 pipelined requests, and 3,000 clients reconnect
together after a failover. On a lane they would delay Raft's heartbeats for seconds. The lane key therefore travels
inside TLS, and the finished session moves to its lane.

**Silence is detected by the protocol, not by `TCP_USER_TIMEOUT`.** The kernel option needs less code but does not notice
a paused process or a stalled proxy, so every call would wait for its full timeout.

## What the connection storm found

The first run with 3,000 simultaneous connects failed in two ways, and was slow for a third reason.

1. The acceptor's handshake timeout was 5 s, and the single calling thread needed longer. It is now 30 s.
2. A caller could declare a peer silent while its answer waited in the socket, behind thousands of other ready sockets.
   Unread bytes now count as received. This alone did not make the run pass.
3. A handshake took over 4 ms of CPU time on each side. The wrong guess was ECDSA or OpenSSL 3.0's certificate decoder:
   Ed25519 certificates still took 2.9 ms. A call graph showed 61% in a generic `EC_POINT_mul`, because the system's
   OpenSSL defaults preferred P-384 for the key exchange. With the group fixed to X25519 it is 1.1 ms with P-256
   certificates and 1.3 ms with Ed25519, so P-256 stays.

Not tried: session resumption. 3,000 clients with 8 lanes each still cost the servers about 24 s of CPU time to connect.
