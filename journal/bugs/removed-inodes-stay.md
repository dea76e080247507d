# The mount kept what other mounts had removed

**Found by** a model's independent test of long runs. The audits had seen the mount's memory rise without finding a cause.

**How it showed.** The heap grew for each directory that the mount had looked up and another one had removed.

**Cause.** An expired dentry stays until its next lookup or a shortage of memory, and the mount has records for each inode of the kernel.

**Fix.** `InodeCollector` checks a directory after the revocation of its name, and every inode when their number has doubled. A thread of the mount looks up
the name of a removed directory, and that revalidation fails without a request to a shard. Files go through `FUSE_NOTIFY_PRUNE`, and only those with cached pages
are checked first.

| Option | Why not |
| --- | --- |
| `inval_entry` | It can wait for the lock behind a `mkdir` of that name, and then unhashes the new directory |
| `FUSE_NOTIFY_PRUNE` for directories | Fails while a dentry is below, even a negative one, and needs Linux 6.18 |
| An ordinary lookup | Leaves a negative dentry and a hint, and counts toward a subscription |

**Left.** Before Linux 6.18, removed files stay until the kernel needs the memory. Whether this was all of the audits' growth was not measured.

**Cost.** About two background requests for each directory or read file that the kernel keeps. Not measured.

**Tests.** `test_mount_forgets_directories_that_another_mount_has_removed`, `test_mount_forgets_inodes_that_were_removed_after_their_leases`.

## The collector fell behind

The mount's memory still grew above 1,500 removed directories a second: 90 MiB after 320,000. The collector checked one directory for each round trip, while any number of threads looked them up.
A worker now has 16 checks in flight, and each 4,096 nodes of a round add a worker, up to 16. In `inode_collector_test`, with round trips of 10 ms, 758 of 1,700 directories had stayed for over 4 s, and now under 1% do.
The run with 320,000 was not repeated.

My first fix started a worker for each 64 nodes. Their threads' allocator caches then failed the test of the heap.

## The test of the heap was marginal

It allowed 600 kB for 1,500 directories. With a working collector, which leaves 1 to 26 of them, the heap grew by up to 480 kB, because hash tables double and hints stay for 10 s. The allocator's thread
caches moved it by as much again, and those of idle workers are freed after 10 s, which is the test's timeout. The test now turns those caches off, and measures 2,500 directories at the same 400 bytes
each. It passed 20 of 20 runs, and failed 4 of 4 without the collection of revoked names.

A model's second reading repeated that on a loaded machine. Without that collection the new test's measure stayed below its limit in 5 of 8 runs, and the former test's in 3 of 4: the leak is about 350 bytes
for each directory. So both forms catch only a larger leak reliably. `inode_collector_test` counts the directories, and fails without the collection.
