# The kernel's retry was not recognized after a wait

**Found by** `XATTR_REPLACE` giving `ESTALE` while the metadata nodes stalled. With repeated pauses of 0.6 s, of the metadata node or of the mount, both cases for
directories failed at their first run. Those for files did not.

**Cause.** After `ESTALE` the kernel repeats a call once, and that retry's lookup keeps the inode or its attributes. The mount took a request for part of the retry
only if the thread had spent under 0.5 s outside requests. A wait for the inode's lock, for a CPU or for a paused mount used that up.

**Fix.** The retry begins with the thread's next request. Its lookups read the system call, and if that ends with a request for the inode, the retry and the
handle last until that request, within 30 s. Only calls such as `stat`, which may send no further request, keep the 0.5 s.
My first list of such calls lacked `getxattr` and `listxattr`, which then failed beside the paused mount. My second version failed if the pause fell
between a permission check and the first lookup, so a final request is expected until that lookup.

A `CREATE` that answered `ESTALE` did not mark a retry at all, so the following `open` was unprotected. That is from reading. Either cause can explain an audit's
one `ESTALE` from `open`, which no test has reproduced.

**Not chosen.** A longer timeout: each lookup within it opens its file, and that handle delays a release.

**Cost.** One read of `/proc` for each lookup in a retry. If the kernel refuses the retried call itself and the thread then stays idle, the handle lasts 30 s.

**Test.** `test_calls_on_a_replaced_name_succeed_during_stalls`.
