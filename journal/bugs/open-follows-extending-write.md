# An open waited for a whole extending write

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** During one long `write` to a shared file, from a buffer that was not in memory, `open` on the same mount took 7 to 24 s or gave `ETIMEDOUT`.

**Cause.** The update of the kernel's size dropped all pages from an offset on, and so waited for each further page that the write had locked.

**Fix.** That invalidation ends at the size that the file had when it began.

**Test.** None, because the fault depends on timing. With the fix, the finder's program took 0.1 s.
