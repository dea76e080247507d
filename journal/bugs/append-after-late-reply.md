# An append with RWF_APPEND replaced another mount's record

**Found by** the full test run at a load average of 270: `test_appends_survive_stat_calls_that_raise_the_size` lost one of 200 records, and no call failed.
A build that logged each write outside the bounds of the kernel's size showed at least 9 such writes in 449 runs of that test, each just after the first open and 7 of them
beside a resize. The new test loses a record within a few rounds.

| Cause | Fix |
| --- | --- |
| The kernel applies the size in the reply to a `chmod`, `link` or the mount's own resize whenever that thread runs again. If the file was closed meanwhile, the mount forgot the reply. The next open raised the size, the late reply lowered it, and the append below the expected size counted as a plain write | The inode's record keeps the reply's size. If an open finds a larger one, each overwrite is inspected, or for a hidden caller compared with the kernel's size |
| If only bounds of the kernel's size were known, a raise recorded only the lower one as a former size (from reading) | It records both |

In addition, each write of a visible caller is now inspected while another mount may write the file, so there the result no longer depends on the model of the kernel's size.

| Option | Outcome |
| --- | --- |
| The open waits for the thread of the reply, as for an open file | Not built. For hidden callers, each open after a `chmod` would take 100 ms |

**Cost.** One read of `/proc` for such writes. A hidden caller's append at the lowered size gives `ESTALE` once.

**Still open,** from reading: a hidden caller's append is missed if a `stat` mends the size between the append's start and the mount's comparison.

**Test.** `test_append_beside_late_replies.py`.
