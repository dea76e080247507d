# Five wrong answers of file locks

**Found by** a model's independent test of locks, and its record of clients' calls.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new descriptor inherited the open file description locks of a closed one | The kernel derives the owner from an address, which it reuses while read-ahead delays the RELEASE | If an owner appears on a second handle, `/proc` shows whether it is a description. Then the first is closed, and its locks end. A hidden caller waits for the awaited closes instead |
| `F_OFD_GETLK` on another mount reported a lock after its last `close` | Only a request for a lock waited for a late unlock | A query waits in the same way, unless its owner holds a lock. That wait halved SQLite's rate beside readers |
| A `flock` outlived the `munmap` of its last reference | `munmap` sends no FLUSH, so nothing awaited the RELEASE | A request awaits the close of each holder that has had a FLUSH and is reading |
| Locks on disjoint bytes of a mapped file deadlocked | Only an owner that held a lock got `ENOLCK`, but a process can be several owners | The mount gives `ENOLCK` if any owner with that pid holds one |
| `write` and the unlock succeeded at a quota, and the next holder read the old bytes | The unlock ignored the result of its commit | It takes effect, and returns the error of any write that was discarded under the exclusive lock. `fsync` and `close` still report it |

**Cost.** `F_GETLK` takes 200 ms to report another mount's lock, or a hidden caller's. Hidden callers all have pid 0, so they get `ENOLCK` for each other's locks.

**Not covered.** A holder's query can still report such a lock of a hidden caller (`closed-lock-is-reported.md`). Another mount waits only 200 ms for a lock that ends with `munmap`. A hidden caller still inherits locks if the read-ahead takes over 10 s.

**Tests.** `test_lock_owners.py`.

**A `flock` after `munmap` gave `EAGAIN`** once, in a run of the whole suite; 48 repeats at a load average of 760 did not. After the holder's last read, the mount gave the kernel 100 ms for the `RELEASE`, which includes
the reply to that read. It now gives 1 s if the reads have taken over 50 ms. That cause is from reading. `LockTest.RequestWaitsForALateCloseAfterASlowRead` fails without the change.
