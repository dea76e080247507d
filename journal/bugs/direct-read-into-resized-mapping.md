# A direct read into a mapping failed beside changes of the mapped file's size

**Symptom.** An `O_DIRECT` `preadv` into a shared mapping gave `EFAULT` or a short count while the mapped file kept being appended to and truncated: in 4 of 9 runs of 15 s.

**Cause.** A page fill fails if it must give way to a resize, and its caller then repeats it. Two callers did not. The restart of a system call excluded reads with `EFAULT`, because
one from a socket may have consumed a datagram. The mount's own store through the mapping (`read-into-mapping-lost.md`) gave up at its first failure.

**Fix.** The store repeats for up to 10 s. A read of a file is restarted after `EFAULT`, and also after some bytes if it has an explicit offset. A `read` at the file position
has moved that position, so it returns its short count, as the manual allows. 12 of 12 runs passed.

**Test.** `test_direct_read_fills_a_mapping_beside_appends_and_truncations`.
