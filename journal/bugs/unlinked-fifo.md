# An unlinked FIFO gave `ESTALE`

**Found by** a model's independent test with ordinary programs.

**Symptom.** After `mkfifo p; tee log <p & exec >p; rm p`, `cat` failed on the `fstat` of its standard output, and the job's log
missed its output.

**Cause.** A shard removes a special file with its last name, and the kernel opens one without a request, so no handle keeps it.
The mount kept the last status only for directories.

**Fix.** `NodeTable` keeps it for FIFOs, sockets and devices too, until the kernel forgets the inode.

**Cost.** About 160 bytes for each special file in the kernel's cache. `fchmod` on a removed one still fails.

**Tests.** The first two functions of `test_open_inodes.py`.
