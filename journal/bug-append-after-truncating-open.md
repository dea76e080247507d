# A flagged append replaced a write that had raced `open(O_TRUNC)`

**Found by** a model's reading of the mount, and then shown on one mount without a fault, in 252 of 600 races.

**How it showed.** One thread wrote 10 bytes while another opened the file with `O_TRUNC`. After both had returned, a write with
`RWF_APPEND` was stored at offset 0, over those bytes. No call failed.

**Cause.** With `ATOMIC_O_TRUNC` the kernel sets its size to 0 when the open ends, even if a write has followed the shard's truncation. The mount
knew that for reads, but took a write below the file's end for a plain one.

**Fix.** While the kernel may have lost its size in this way, such a write is inspected. If that shows nothing, a probe reads the kernel's
size, and a write at that size fails once with `ESTALE`.

**Open** for a hidden caller that appends through the very descriptor that it opened with `O_TRUNC`. Its requests are those of two concurrent `echo >file`.

| Option | Outcome |
| --- | --- |
| Refuse that write too | Not built. The second of two `echo >file` would fail whenever they race in this way |
| Truncate again before that write | Not built. It fits both readings, but drops a write that its caller may know to follow the truncation |
| No `ATOMIC_O_TRUNC`, so that the kernel truncates under the inode's lock | Not built. The open would not show the flag, so `open(O_RDWR \| O_TRUNC)` of a released file would be uncached, and restore it for a hidden caller |

**Cost.** One read of `/proc` for each overwrite after such an open, until a `stat` or read has renewed the kernel's size.

**Tests.** The first three of `test_ambiguous_writes.py`.
