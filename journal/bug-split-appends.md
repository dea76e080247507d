# Another mount's record landed inside an append

**Found by** models' independent tests of the mount and of the recorded limits.

**How it showed.** Appends of 10 kB and of 4 MB were split beside `tail -f` on the same mount, a `writev` of 300 small segments
was split after 256, and an append of 8 MiB where its buffer took 4 s to page in.

**Cause.** A timer ended each incomplete append. The reader's page fill waited for the append, whose next request waited for that
page, so the timer ended that cycle. Only requests of nearly 1 MiB were taken for possible parts.

**Fix.** The parts wait outside the commit queue. Reads, sizes and writebacks ignore them, because their call has not returned. If
`/proc` gives the length of the call, no timer runs. The mount instead checks every 50 ms whether the thread is still in that call,
since `EFAULT` or a signal can end it without a request. A direct request of 256 bytes or more may be part of a vector.

An append was also split at 256 MiB. One of known length is now held whole, up to the kernel's 2 GiB, and reserves its memory at
its first request.

**Cost.** One read of `/proc` for each cached append, and each other of 256 bytes or more. The mount holds a copy of a whole append.

**Test.** `test_whole_appends.py`; `ReadDoesNotWaitForAnAppendWithFurtherParts`.
