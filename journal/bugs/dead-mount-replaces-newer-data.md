# A dead mount's request replaced newer data

- **Found by:** an independent model-written test of recorded calls under faults.
- **Shown by:** A host was cut off and its mount killed. Another host wrote and fsynced two files. When the link returned, the kernel
  retransmitted a `pwrite` and an `ftruncate` of the dead mount, which replaced that data.
- **Cause:** Only the call's deadline fenced a request.
- **Fix:** The leader rejects an attempt that is late, or that another client's conflicting access has overtaken. [The design](../ended-calls.md) has its bounds.
- **Cost:** 6 bytes in each request, and one or two more round trips for changes of the same name or bytes that race.
- **Test:** `EachEndedCallTest.RequestOfADeadClientDoesNotFollowALaterWrite`, `RequestOfADeadClientExpires`.
