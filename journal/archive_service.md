# The archive service

2027-01-07. The archive must be as slow as tape in the ways that matter (mounts, seeks, bandwidth, few drives) and in no
other way, or a restore benchmark measures the simulator's overhead. Alternatives named here were rejected by argument.

**A drive is a timeline.** Sleeping for each transfer in turn loses every timer's lateness and every round trip. A request
instead books its mount, seek and transfer after the previous booking, does its disk I/O meanwhile, and replies at the booked
time. With 6 requests in flight, a 400 MiB/s drive delivered 377 to 399 MiB/s of 4 MiB objects and 347 to 389 MiB/s of 4 KiB
ones, on a machine with a load average of 50 to 100. With the cap lifted, 4 KiB reads reached only 254 to 371 MiB/s, so for
small objects this code has no headroom above the default bandwidth.

**Appends are positional.** Sequence numbers would need a reorder buffer and stored replies. The first piece of an object to
arrive fixes its position, so pieces can be repeated or reordered, and the read-back decides what counts.

**The catalog is the commit point.** A start then reads only the tails of open volumes. Cataloguing a flush in one batch
instead of one per copy raised 4 KiB archiving from 23,748, 20,283 and 21,571 to 29,057, 24,575 and 30,508 objects a second
(alternating runs). With the cap lifted the difference was within the noise: 43,255, 28,889 and 26,999 against 42,317, 29,320
and 31,315.

**The reader verifies, not the node.** Only the reader sees a large object's pieces in order. It reports a mismatch, and the
node marks the copy without reading it again: a false report costs one rebuild, and a copy marked bad can still be read.

**Volume ids are random.** A counter repeats after a rollback, and the wall clock can jump.

**A rebuild waits for a drive while it holds one.** Trying without waiting would starve repair on a busy archive. Taking the
drives in node order prevents the cycle; with that order removed, the test of two one-drive nodes that rebuild from each
other fails. Planted bugs that skip the flush's sync or ignore the read-back are caught too.

## What the tests found

- **A destructor wrote to the catalog.** It marked an abandoned batch's volume as closed, so nothing ever cut off the
  unflushed tail. The reclamation task now truncates and closes such volumes.
- **The transfer timeout assumed a full window.** At 256 KiB/s, one lost message stalled a drive for 290 s while its renewals
  succeeded. The timeout now follows the bytes in flight.
- By review: a confirmation could see a copy whose catalog entry was not synced yet. It now syncs first, which is free when
  nothing has changed.

## Room for synthetic volumes

Every read range carries the copy's offset in its volume, which the node ignores today. A synthetic volume needs a branch in
`PlanRanges` and one in `CheckDriveRequest`; the drive model does not depend on files.

## The seam for a real library

`ArchiveClient` was meant to be what a tape system implements. That seam was too high: an implementation would have had to
bring its own catalog, tombstones, quarantine, repair and scrubbing, and `fsck` and the status went around it. Below it,
`DrivePool` both leased drives and computed delays, and four classes opened the volume files.

`VolumeDevice` is now the seam: volumes of bytes, and a handle for each use of a drive. `ArchiveClient` is only the client of
archive nodes. A read takes a list of ranges, so that the simulation can charge each seek and still merge its disk reads.

One simulated convenience remains in the contract. A batch may span two volumes, and its read-back comes at the flush, when
the first has left the drive. The simulation charges that pass before the change of volume; a real device would have to keep those bytes
on a disk until the flush. Ending each batch with its volume would avoid that, but the node cannot: pieces arrive in any order.
