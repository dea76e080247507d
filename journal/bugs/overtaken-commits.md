# A paused mount's buffer replaced later data

**Found by** a model's review of the prototype for shared files, and by an independent test with a mount that was cut off. The audit had
shown the opposite fault: a pause of 2 s made `close` fail with `ESTALE` after a plain write.

**How it showed.** One mount buffered an overwrite and was paused. Another opened the file after the recall's timeout, wrote there and
closed. The first one's commit then replaced that data, and no call failed.

**Cause.** The recall ended in a timer that fenced nothing. Only a write at the end of the file was checked, and that check refused too much.

**Fix.** The commit names the data version on which its writes were made. While a file has several writers, its inode records the range of each
change, in at most 8 entries. A commit that overlaps none succeeds. If it overlaps one, the shard drops those bytes only if it can prove the order
of a local disk, and otherwise refuses the commit:

- The writes were made within 1.7 s of the request that got the mode, and the shard waits at least 2 s. A later write may be the newer one.
- No other session has read the file or its size without the buffer. Its write could be the result of that read.
- The change is a truncation or a contiguous write at its caller's offset. An append would have gone behind the buffered bytes.

A truncation to the current size now counts as a change if there is another writer. A writer that still answers gets 5 s instead of 2.

The first version refused a mount's own writes beside its `open(O_TRUNC)`, as an independent test found in 128 of 202 tries: the kernel holds no lock
there, so their version preceded the truncation's. Such a write is now committed before its reply, and names no version. Another test showed that such
a synchronous commit could land after its write had timed out, over later data. It now carries the write's deadline.

| Option | Outcome |
| --- | --- |
| Refuse after any change | Not built. A rank with a slow commit would lose its block because another has written its own |
| Always drop the overtaken bytes | Not built. An update or a seek to the end on the other mount would lose data without an error |
| Fail the other mount's `open` | Not built. One paused mount would cause errors on the others for 30 s |

**Cost.** A truncation, and a commit, wait for the grace period before they are proposed. The inode of a shared file has up to about 300 more bytes.
The first write after a pause of 1.7 s waits for one request.

**Tests.** The tests of paused writers in `test_shared_files.py`, and `coherent_write_test.cc`.
