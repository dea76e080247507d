# Revoking a key without an outage

**The problem.** A certificate was checked only at the handshake. Connections between servers are never closed, so an
expired certificate or a removed node kept its access for as long as the process ran. Only the first certificate of
`ca.crt` was loaded, so no process could trust an old and a new authority at once, and a stolen key meant a full stop.

| Option | Verdict |
| --- | --- |
| A revocation list in the cluster map | Not built. All mounts share one key, so revoking it needs a new key on every client anyway. It also cannot recover from a stolen `ca.key`, or a stolen metadata key, which may change the map. |
| Several authorities in `ca.crt`, and three rolling restarts | Servers can do that. A mount cannot restart under running programs, so each client would be drained three times. |
| The same, with a reload on `SIGHUP` | A mount ends on that signal, and each machine needs one more command. |
| The same, with a thread that reads the three files every 2 s | Chosen. Installing the files is the whole step. A half-installed pair fails validation and is loaded once it is complete. |

**The repeated check runs when bytes arrive**, at most once a second for each connection, and not from a timer. An idle
connection then costs nothing, and can do nothing either. The signature is verified again only after a reload; otherwise
the check is a comparison of times and a look-up in the cluster map.

**`ca.key` names the current authority**, not a position in `ca.crt`. `--add-authority` writes two files, and after a
crash between them the old key still matches one of the certificates.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/deployment.md) has the contract. These are the details behind it.

### Certificates

Each cluster has its own authority, and trusts no other. `firn cluster up` creates the certificates of a cluster on one
machine, and `firn certificates --config FILE` those of any configuration.

| File | Needed by |
| --- | --- |
| `ca.crt` | Every process. It lists the trusted authorities: one, or several during a rotation. |
| `ca.key` | Only the command that issues certificates. Keep it off the cluster's machines. |
| `NAME.crt`, `NAME.key` | The node `NAME` |
| `client.crt`, `client.key` | Mounts |

Keys are ECDSA P-256 and have mode 0600. The authority is valid for 20 years, and so is a certificate without
`--valid-for`; the runbook covers renewal. A certificate's subject is
`O=CLUSTER_ID, OU=ROLE, CN=NODE_ID`, where a client has the node id 0.

A running server or mount loads its three files again within 2 s of a change, and logs `reloaded ...`. If its
certificate or key is invalid, expired or for another node, it logs `keeping the loaded key and certificate` and the reason,
and still adopts `ca.crt`. For an invalid `ca.crt` it logs `keeping the loaded authorities`.

### What is checked

| Check | By |
| --- | --- |
| The peer's certificate is signed by a trusted authority, has not expired and names this cluster | Both ends |
| A node's id and role are those of the configuration or the cluster map, and it is not removed | Both ends |
| The peer is the node that was meant, whatever its address | The caller |
| The caller's role may call the method | The server, for each request. For a forwarded one, the role is that of the original caller |
| The user's uid and groups permit the operation | The metadata server, for each request |

The first two checks are repeated every second on a connection in use, so expiry, `firn node remove` and the removal of
an authority also close established connections.

So a mount cannot act as a mover or a server, and a mover cannot call into the namespace. A refused handshake is logged
at both ends with its reason. The wire format lists the limits on sizes and queues.
