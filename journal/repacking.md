# Repacking and retiring volumes

2027-01-08. A purged copy freed its space only when its whole volume was empty. With 90% of 1,500 files purged at random,
the volume files kept over 80% of their space. A bad volume could only be repaired copy by copy, as reads found the damage.
Unless numbers are given, the alternatives below were rejected by argument.

## Who moves the copies

| Option | Why not |
| --- | --- |
| A new kind of action, run by movers | It needs an index from volumes to files in every shard, or a scan. Copies of deleted and quarantined files have no inode to act on. It costs several log entries for each file on the shards that serve the main job |
| Archiving the file again, under a new object id | Purge records, backups and undelete name the old id |
| **The archive node, through its repair path** | Chosen. The catalog already has an index by volume and offset, and the shards already accept a new location |

The transfer moved from `CopyRepairer` into `CopyTransfer`. A node reads its own volume through the same RPC as a peer's, so
one reader verifies checksums and reports bad copies, and "take it from the other node" is only the next entry of a list.
The cost is a loopback connection. A node with one drive leaves itself out of that list.

The repacker never erases. A copy on a queued volume loses against a newly flushed one in `AppendSession::DecideCopy`, the
volume becomes empty, and the existing reclamation syncs the catalog and removes it. So no new ordering had to be proved.

## Three faults that the existing code would have had

**A rolled-back catalog lost the moved copies.** Recovery skipped a scanned copy whose id it already knew. With an old
catalog, that id points into an erased volume, so the new volume looked empty and was erased too. With the same rollback on
both nodes, that is a loss of data. A copy that the scan has just verified now wins. With the old rule,
`OldCatalogFindsMovedCopies` has to rebuild all 11 copies from the peer.

**An outdated location failed the restore.** A mover that found nothing reported a bad copy, and two such reports are `EIO`.
Both nodes repack the same objects at about the same time, so this would be common.

| Option | Why not |
| --- | --- |
| Keep the old volume until the shards have acknowledged | A backup that is restored later still has the old location |
| The node redirects the read to the new volume | The scheduler would assign drives by volumes that no longer exist, and each job would jump between real ones |
| The mover retries until the node's report arrives | It never ends if the report cannot be applied |
| **The mover asks the catalog, and completes with `moved_copy`** | Chosen. It needs no drive, and the restore is queued again by its real volume and offset |

With every report of new locations dropped, a restore of 600 files reads each byte once and has no more mounts than there are
volumes (`MovedCopyTest`). The first version of that test saw 21% more bytes read, and I suspected preemption by assignments
for erased volumes. It was the retirement's own last reads, in the same counter.

**A surplus location could wedge a restore.** A node that was drained and returned holds copies that no inode locates there.
Its report was ignored for the inode, but added to a restore that had rejected one copy, and no claim could use it.

## Yielding

Drive leases now have three priorities: scrubbing, repacking and the rest. Preemption alone is not enough, because a mount
cannot be interrupted: a waiting repack would take a drive in the pause between two jobs of a bulk restore, and delay the next
job by a whole mount. So it gets only a drive that has been idle for two mount latencies plus a second.

The first version waited for such a drive without limit, in the node's only worker, so a retirement on a busy library would
never have started. The wait now ends every 10 s.

## Selection

- At 50% live bytes, a repack writes at most as much as it frees. A request uses 80%: after a purge of 90%, at most
  10% / 0.8 = 12.5% of the space then remains however the purges are spread, whereas 50% could leave 20%.
- Two passes must see the same live bytes, since a large deletion empties many volumes without any rewriting.
- The sparsest go first, because a full archive has only its reserve to write into. A volume that does not fit whole is
  skipped. Ties go by object id, not by the random volume id, so both nodes build the same pairs of volumes.
- An imported volume holds bytes that Firn does not know, so it is never sparse. Retiring one was refused at first. But most of
  a migrated archive is imported, and those are its oldest tapes, so it now scans the shards for the copies.

## Results

`test_repack_frees_space_while_archive_nodes_are_killed`, with a mount latency of 100 ms, on a machine whose load average was
over 50. Each kill is of one or both archive nodes.

| Files | Volume size | Kills | Space of each node, before | After | Freed | Time |
| --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 4 MiB | 6 | 90.6 MB | 9.3 MB | 89.7% | 26 s |
| 40,000 | 32 MiB | 20 | 2,457 MB | 244 MB | 90.1% | 98 s |

With the default mount latency of 2 s and no kills, three volumes took 8.8 s: mounts dominate, and a node moves one volume at
a time. More workers would divide that time but interleave directories and break the pairs; that is not measured.

5,000 simulator seeds erased 19,500 volumes after moving live copies, without a violation. Of two planted bugs, erasing a
volume as soon as it is queued was caught at seed 2, and rejecting a moved copy at seed 321.

## The rules as of 0.4.0

The [operator's guide](../docs/operators/archive.md) has the contract. These are the details behind it.

### Background repacking

A node queues a volume that has at most `repack_live_percent` (50) live bytes and that no purge has changed for
`repack_delay` (1 minute); see configuration. With under 1% of its disk available, it waits for 5 s at most.
It then rewrites at most one byte for each byte that it frees.

Each node moves one volume at a time, the sparsest first, with two of its drives. A node with a single drive reads from
another node instead. A repack gets only a drive that has been idle for twice `archive_mount_latency` plus 1 s, and loses it
at once to a restore, an archive or a repair, which then waits at most for the end of one mount. Retiring is more urgent, and so is a repack
with under 1% of the disk available: these queue for drives like a repair, and give them up after each 4 s of transfer or one larger copy.

`firn status` shows the progress in its `Repack` line. `status --json` (under `archive`) and the metrics
have `dead_bytes`, `volumes_to_repack`, `bytes_to_repack`, `volumes_with_repack_error` and `bytes_repacked`. The mounts and
reads of a sparse volume's repack are not in `volume_mounts` and `bytes_read`, unless its node is full.

### Imported volumes

An imported volume is never repacked, changed or erased. It is listed once the node has catalogued one of its
copies, at the import or else at a read or the periodic comparison with the shards, and only catalogued copies count.

Retiring one scans the shards for the files that name it, at 50,000 files a second, and copies their objects to Firn's own
volumes. Since they may have no checksum, it prefers the other node's copies. Afterwards you can remove the volume,
and use its number again. With `--wait` this also holds if the node loses its catalog meanwhile.

### What a crash cannot break

1. The new copy has the id and the header of the old one. It is synced and read back before the catalog names it.
2. A volume is erased only when the durable catalog names no copy on it, and no unidentified range. So each node keeps a verified copy throughout.
3. The node then reports the new locations, by which the shards schedule restores. If a report is lost, or a location comes
   from an older backup, the mover gets the current one from the node, and the restore is queued again for that volume.
4. A catalog that is lost or rolled back finds the moved copies by scanning the volumes that it lacks.

A copy that cannot be read, or whose header is damaged, is taken from another node.
