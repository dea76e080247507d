# Connections that sent nothing kept new callers out for 30 s

**Found by** a model's review of the documented limits.

**Cause.** A listener stopped accepting at 1,024 handshakes, and kept each for 30 s.

**Fix.** If another connection waits, it replaces the oldest handshake once that is 2 s old and none has completed for 2 s.

**Option not taken.** A shorter timeout fails a healthy process that runs thousands of handshakes on one thread. That one keeps completing some.

**Left.** A flood of over 512 connections a second to each listener still delays the others.

**Cost.** After a stall of 2 s with all slots taken, a healthy caller may have to connect again.

**Test.** `HandshakeTest.GivesTheSlotOfAStalledHandshakeToANewConnection`.
