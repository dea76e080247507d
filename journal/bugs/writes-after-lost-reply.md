# Writes after a change with a lost reply were discarded

**Found by** a model's independent test of the core, once: after a one-way cut of 12 s, `close` gave `ESTALE` and dropped two buffered
writes. That record is gone, so the cause below is the one that gives the same symptom every time.

**How it showed.** The mount's requests arrived, but no reply did. `ftruncate` was applied and failed with `ETIMEDOUT`. The next two writes
were buffered, and their commit was refused, although no other mount had used the file.

**Cause.** A buffered commit names the data version that the mount knows. Without another writer the inode has no history, so the shard took
the mount's own change for a foreign one. The same held for `fallocate`, a synchronous write, and a writeback with writes behind it.

**Fix.** After such a timeout the file's writes are synchronous and inspected, until a later renewal of the write mode has returned the
version and the size. The writes behind a writeback are buffered before its timeout, so a commit with a deadline now always enters the history.

| Option | Outcome |
| --- | --- |
| Buffer nothing while the write mode cannot be renewed | Not built. Every `write` would fail in an outage of 10 s |
| A history for every change | Not built. It would enlarge each inode, and a repeated write at the end would still be taken for an append |

**Cost.** After the timeout, a `write` fails while the shard is out of reach. The inode of a file with synchronous writes has up to about 300
more bytes until its next buffered commit.

**Tests.** `test_lost_replies.py`, and the four cases with `LostReply` in `coherent_write_test.cc`.
