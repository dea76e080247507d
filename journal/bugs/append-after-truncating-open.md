# A flagged append replaced a write that had raced `open(O_TRUNC)`

**Found by** a model's reading of the mount, and then shown on one mount without a fault, in 252 of 600 races.

**How it showed.** One thread wrote 10 bytes while another opened the file with `O_TRUNC`. After both had returned, a write with
`RWF_APPEND` was stored at offset 0, over those bytes. No call failed.

**Cause.** With `ATOMIC_O_TRUNC` the kernel sets its size to 0 when the open ends, even if a write has followed the shard's truncation. The mount
knew that for reads, but took a write below the file's end for a plain one.

**Fix.** The mount does not ask for `ATOMIC_O_TRUNC`. The kernel then sends a `SETATTR` under the inode's lock, as for `truncate`, so no write lies between the
shard's truncation and the kernel's. That also ends `size-lost-by-truncating-open.md`.

The `OPEN` request no longer shows the flag, which two cases had used:

| Case | Now |
| --- | --- |
| A released file needs no restore and no uncached handle | The mount reads the flag from `/proc`. If it cannot, an open with `O_RDWR` may start the restore, but does not fail with it |
| A hidden open waits for the file's lock, and must end within 30 s | Each hidden open for writing counts as such a waiter until a request has its handle |

**A first fix** kept the flag, and inspected or probed each overwrite after such an open. It could not tell a hidden caller's append through the truncating
descriptor from the second of two `echo >file`, so that append still replaced the write.

**Cost.** One more request for each such open. A hidden `open(O_RDWR | O_TRUNC)` of a released file waits up to 5 s for a restore that it does not need, or for all of it under
`restore_on_open`, as does one through io_uring. If writes keep a file locked for 13 s after a hidden open for writing whose descriptor is still unused, they are short, and after 24 s they fail; see `hidden-truncating-open-waits.md`.

**Tests.** The first three of `test_ambiguous_writes.py`, and `test_truncating_open.py`.
