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

## Calls whose length is unknown, and writes at an offset

**Found by** models' independent tests of the first fix, and a model's record of clients' calls.

**How it showed.** For a caller outside the mount's PID namespace, another mount's record landed inside an `O_SYNC` append of 8 MiB, and
an append of whole MiB to a shared file returned before other mounts saw it. For any caller, two concurrent writes of 3,000 bytes across a
page boundary left half of each.

**Cause.** Any request may be the last of its call, so a synchronous one must be committed before its reply. Nothing kept other mounts
from committing between two of them.

| Option | Outcome |
| --- | --- |
| Buffer the parts until a probe of the inode's lock shows the call's end | The call has returned by then. Kept for a file that no other mount uses |
| A `max_write` that no program's length is a multiple of | Makes the ambiguity rare, not absent, and splits cached writes inside pages |
| A cached handle for `O_SYNC`, whose fsync request marks the end | Covers neither `RWF_DSYNC` nor shared files |
| Commit each part, and reserve the written bytes at the shard | Chosen. The others were compared on paper |

**Fix.** The reservation is soft state, which an attach reasserts. Safety is in the log: the later part of an append names the size
that it expects. If it is refused, the call is short, so its counted bytes are still whole. The next request may instead be of a new call,
which must not fail. The kernel raises its size only at the end of a call, so a sample of that size tells the two apart.

`InodeProbes` ends every incomplete call, and has replaced the polling of `/proc` for visible callers. A request that holds the inode's lock
ends it too: the probe would wait behind an `fsync` that waits for the append.

**A failed first version** also refused the probe's GETATTR of the root directory, so after a pause no sample came, and a new call got `ESTALE`.

**Cost.** Not measured. Each write to a file with another writer reads `/proc`. A hidden caller's append of 256 bytes or more, and its
write to such a file that ends a page, starts a probe, of which one runs at a time. If a mount dies inside such a call, others wait up to 3 s.

**Tests.** `test_hidden_writes.py`, `test_overlapping_writes.py`, `SplitWriteTest`.
