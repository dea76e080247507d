# A direct read into a mapping failed beside changes of the mapped file's size

**Symptom.** An `O_DIRECT` `preadv` into a shared mapping gave `EFAULT` or a short count while the mapped file kept being appended to and truncated: in 4 of 9 runs of 15 s.

**Cause.** A page fill fails if it must give way to a resize, and its caller then repeats it. Two callers did not. The restart of a system call excluded reads with `EFAULT`, because
one from a socket may have consumed a datagram. The mount's own store through the mapping (`read-into-mapping-lost.md`) gave up at its first failure.

**Fix.** The store repeats for up to 10 s. A read of a file is restarted after `EFAULT`, and also after some bytes if it has an explicit offset. A `read` at the file position
has moved that position, so it returns its short count, as the manual allows. 12 of 12 runs passed.

**Test.** `test_direct_read_fills_a_mapping_beside_appends_and_truncations`.

## The store used up its 10 s

The test then gave `EFAULT` once in a whole run, and nothing was logged. A log of each failed fill showed the cause on a healthy cluster. A fill of the last page waits for a resize,
the resize for the inode's lock, and an append that holds that lock for the page. The store's thread cannot be restarted, so each of its fills waited 1 s instead of 20 ms before it failed. Its
next fill then locked the page again before the woken append had a CPU. Ten such fills in a row ended the store.

| Change, with three appenders at idle priority | Runs with `EFAULT` |
| --- | --- |
| None, beside one busy loop | 9 of 12 |
| None, beside three | 7 of 8 |
| The store's fills fail after 20 ms, and it sleeps for 5 to 160 ms between attempts; three busy loops | 5 of 12. The kernel's size is current only from a resize until the next append, and a long sleep misses that |
| A constant sleep of 40 ms, and 25 s in all (chosen); three busy loops | 0 of 12; the longest store took 15.3 s |
| The same beside one busy loop, as the test now has | 0 of 20; 6.8 s, at a load average of up to 400 |

The thread is recognized by its name, so a buffer on another mount gains too. A failed store is now logged. From reading, a fill also skipped its caller's restart if the mount had been stopped for
1 s; it now tries that first.

**Left.** Holders of the inode's lock that keep the kernel's size outdated for 25 s still cause `EFAULT`. Waiting longer would break the bound of 30 s.
