# An io_uring read across the end repeated bytes

**Found by** a model's independent test of the clients.

**How it showed.** A read of 32 bytes from a released file of 10 returned 32, the content three times over. The offset was explicit.

**Cause.** io_uring requests the rest after a short count, and on a direct-I/O handle the kernel has not advanced the offset.
Short writes were guarded too at first, by analogy. Their test passed without that: the kernel does not continue them.

**Fix.** `RetryGuard` remembers each short read of io_uring, and fails the request that repeats it. The call then returns its
earlier count. If the call had several requests, its offset comes from the submission queue.

The guard of the file position also refused valid calls. It now admits those with an explicit offset. A `write` after an io_uring
request at offset -1 and an `lseek` back is still refused: `lseek` sends no request and changes nothing there, so the mount sees the
same as for a `write` that would overwrite the previous one.

**Cost.** One read of `/proc` for each short direct read.

**Test.** `test_asynchronous_io.py::test_read_across_the_end_returns_each_byte_once`; the last three tests of `test_submitted_writes.py`.
