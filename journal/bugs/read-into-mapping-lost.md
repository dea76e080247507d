# An uncached read into a shared mapping was lost

**Found by** a model's independent test of the mount, without any fault.

**Symptom.** A `read` of a released file into a shared mapping of another Firn file returned its full count, and `msync` succeeded. The mapped file had zeros if
any mount had called `stat` on it or written to it during the read.

**Cause.** The kernel pins the buffer of a direct read before it sends the request. An invalidation removes even pinned pages from their file, and the reply is copied to them.

**Fix.** Before the reply, the mount stores the data through the caller's mapping with `process_vm_writev`, and repeats that until it can read it back. Holding back
invalidations was rejected on paper: the pages are pinned before the mount knows of the read, and stay so for a whole restore.

A model's test of the fix found that 256 stores occupied the pool of the resizes for which their page fills waited, and gave `EFAULT`. The stores now have their own pool. That case takes a minute, and has no test in the suite.

A buffer on another mount was still lost, because a mount knows only its own open files. Each mount with a file open with `O_RDWR` now holds a lock on the byte of
`/dev/fuse` at its device number (`MappingRegistry`), and the reading mount stores into mappings of those devices too. Inspecting every uncached read was rejected:
a machine with one mount would pay for it.

**Unknown buffers.** The first fix found the buffer only for `read`, `pread` and their vector forms, and answered any other read as usual. So AIO and io_uring
still lost data. The mount cannot detect the loss: `fuse_read_in` has no address, and `invalidate_inode_pages2_range` ignores a page's reference count.

| Option | Outcome |
| --- | --- |
| Fail a read that overlaps an invalidation of any writable file | Rejected on paper. The pages are pinned an unknown time before the request, and the kernel also drops pages by itself |
| Find the buffer in io_uring's submission queue | Rejected on paper. The request runs on a worker, and its entry may have been reused. A completed entry for the same range would hide a mapped buffer, or make the mount store into the wrong file |
| Find it in the arguments of `io_submit` | Chosen for AIO, whose submitter waits inside that call. Two blocks that cover the request count as unknown |
| `EFAULT` if the buffer is unknown and the process has a shared, writable mapping on Firn | Chosen for the rest. Also if `/proc/PID/maps` is unreadable. It refuses some reads into ordinary memory; a new descriptor of the restored file is cached, and works |

**No way to store the data** exists for an `O_DIRECT` read from another file system, or from a mount with another `/dev/fuse` inode: the mapped file's mount gets no request, and cannot see a pin.
A loop device shows that loss; without the other mount's write, the same read is stored.

A third attempt looked for a slow path, on paper. `invalidate_inode_pages2_range` is the only way to drop a mapped page, and it ignores references. The read's completion then dirties a page without a file, which sends nothing.

| Option | Why not |
| --- | --- |
| Refuse the pin | The fault that pins a page is the fault of a store. Only a mapping with `VM_IO` or `VM_PFNMAP` refuses it, and FUSE sets neither |
| Hold the reply to the page's writeback, which precedes its removal, until no thread is reading into it | It needs a search of all threads for each dirty page, and misses AIO and io_uring. A page that the periodic writeback has cleaned since the pin sends no request |
| Keep the dropped pages in a pipe, and store what changes in them later | Nothing tells when the read ends, and its caller sees the old bytes until the mount has noticed |
| Write other mounts' changes into the pages with `FUSE_NOTIFY_STORE`, or drop only the changed pages | It would make the test pass, but the kernel drops all pages by itself after each truncation and each open that may not keep them. So does the mount after a failover, when the changed ranges are unknown |
| Wait while `/proc/vmstat` counts pinned pages | Any host with RDMA or steady direct I/O always has some |
| Refuse other mounts' calls on a file that may be mapped | The mount does not learn of `mmap`, so that means every file that is open with `O_RDWR` |

**Detection.** An independent model-written review noted that data is promised only at `msync`, `fsync` and `close`, which follow the read. So the third option above is enough for an error (`DroppedPageMonitor`).

1. A pinned page is dirty, so it has a writeback before it leaves. The mount keeps that writeback's checksum.
2. A loopback call splices the page into a pipe: before the mount's own invalidation, before a reply that changes the size, or during the writeback if a drop is under way or another mount has used the file. A splice takes no page lock.
3. At `FSYNC` and `FLUSH`, a page that has been refilled or that `cachestat` finds absent must still have its checksum. Otherwise the call fails with `EIO`.

Cached writes, holes, truncations and the mount's own stores through a mapping change a page without a writeback, so they end its monitoring. After such a store the file is not monitored for 5 s: with the monitoring,
`test_direct_reads_beside_resizing.py` timed out in 2 of 7 runs on a loaded machine, against 0 of 5 before and 0 of 14 with the pause.

| Rejected on paper | Why |
| --- | --- |
| Keep every page at its writeback | The mount's open would break an `F_SETLEASE` lease, so each writeback would read `/proc/locks` |
| `mincore` | It needs a mapping, whose removal waits for writebacks with the mount's address space locked |
| `FUSE_NOTIFY_RETRIEVE` | Only a reader that splices from `/dev/fuse` gets references, and the request goes to any reader |
| Skip it while `/proc/vmstat` shows no pin | Those counters lag |

The loss stays silent before Linux 6.16, beyond 64 MiB of such pages on a mount (which is logged), across a takeover, if a loopback call takes longer than its timeout, and if a direct write on the same host makes the kernel drop the page first, or an open does so after its writeback.
Of a read that stays pending across another thread's `fsync`, only 1 MiB of dropped pages stays monitored.

It costs one loopback call for each batch of newly written pages that may be dropped, and one for each `fsync` or `close` of such a file. An invalidation waits up to 250 ms for the first. Not timed.

**Cost.** While a mount has a file with cached pages open with `O_RDWR`, or another mount on the machine has any file open so, each uncached read request queries its caller's mappings. If the caller has a shared, writable one on Firn, it also reads three files in `/proc`. A mapped buffer takes three more copies. The query raised the median of a 4 KiB read from 51 to 105 us. With the three files, on a loaded machine, a read of 4 KiB took 1.2 ms instead of 0.2 ms, and 4.2 ms in a process with 3,000 mappings.

**Test.** `test_reads_into_mappings.py`, `test_foreign_reads_into_mappings.py` and `test_uninspected_reads_into_mappings.py`.
