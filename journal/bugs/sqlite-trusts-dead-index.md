# An SQLite database was corrupted after its mount was killed

**Found by** a model's independent test of applications under faults.

**Symptom.** A mount with a database in WAL mode and `synchronous=normal` was killed while a connection on another mount waited for it. That
connection then committed to a log whose earlier frames were missing, and the database was corrupt.

**Cause.** SQLite rebuilds its mapped index only if `F_GETLK` shows no other connection. If it shows a shared lock, SQLite takes one too and trusts the
index. The dead mount's session expired between the two calls, a window that the wait for a late unlock extends to 200 ms. Each unlock had committed the
index, but the frames that it names were still in the dead mount's buffer.

**Fix.** `F_GETLK` reports a lock as exclusive if it excludes the caller because of a mapping. That is what it does to the caller. SQLite then starts
again, and rebuilds the index once the lock has ended.

Two mounts that open the database at the same moment both get the shared lock. If one dies between two commits of one writeback of the index, the other's lock
would keep that index in use. So when a session with a mapping ends, the shard marks the file's other holders, and grants no byte-range lock until they have unlocked.

**Cost.** Such a holder must close the file before anyone can lock a part of it again.

**Tests.** `test_sqlite_after_killed_mount.py`.
