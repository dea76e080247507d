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
